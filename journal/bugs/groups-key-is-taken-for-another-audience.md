# A group's key is accepted for a site or for all, and the two become one bulletin

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "A bulletin to another site or group needs a key of its own, or gets 409." (docs/api.md)

**Trigger.** A client's slip. The same key and bytes go to a group, and then to a site that has one of its offices.

**How it shows.** 202 with the first id, and the bulletin now has the whole site as its recipients. 4 of 4 runs. `--to-all` did the same once.

**Cause.** `narrow_repeat` in crates/api/src/outbox/bulletins.rs asks whether this request names a group, and not whether the first did.

**Fix.** Any other audience gets 409 if the first bulletin's was recorded. Only a record of 0.4, which has none, still goes by an office in common.

**Cost.** A bulletin to all can no longer be repeated site by site under its key. Repeat it to all. One test did that, and now repeats to all while offices join.

**Test.** `groups_key_is_taken_for_another_audience.py`
