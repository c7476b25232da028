# A bulletin to a site is accepted under a group's key, and may reach nobody

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "A bulletin to another site or group needs a key of its own, or gets 409" (docs/api.md).

**Trigger.** Plain use, with a key used twice. The same notice goes to a group, and then to a site that has one of the group's offices.

**How it shows.** Exit 0 and the first bulletin's id, so that the two are one. If the first was cancelled, the second also exits 0, and no office of the site is sent it. 3 of 3 runs. In the control the second goes to a group, and is refused.

**Cause.** `narrow_repeat` in crates/api/src/bulletins.rs. It refuses an overlap only if the *new* request names a group. The leniency is meant for records of 0.4.

**Fix.** See [the same bug](groups-key-is-taken-for-another-audience.md).

**Test.** `bulletin_key_passes_for_other_audience.py`
