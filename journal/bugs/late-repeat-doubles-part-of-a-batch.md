# A late repeat of a batch is accepted in part, and doubles that part

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "A batch has one key for all of it", and a repeat gets "the same id and no second message" (docs/api.md).

**Trigger.** Plain use. One message of three is collected, and the others stay in the inbox. The request is repeated after 27 hours.

**How it shows.** 202, with two old ids and one new one. The first message arrives again, after the other two. 3 of 3 runs. After 20 hours the control passes.

**Cause.** Each part has a key of its own, which `first_use` (crates/store/src/tables/keys.rs) ages by that part alone.

**Fix.** Any part whose key is in force answers for the whole batch. See [one key, one request](../one-key-one-request.md).

**Test.** `late_repeat_doubles_part_of_a_batch.py`
