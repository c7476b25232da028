# A large file's `exposure` leaves out an operator that carried its shares

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `exposure` is "over all attempts", and only a rescue is said not to count (docs/api.md).

**Trigger.** An ordinary fault. One operator goes while a file of 32 MiB is under way.

**How it shows.** `by_operator` first had 8 shares for that operator, and in the end did not name it. 4 of 4 runs, and the control passes.

**Cause.** `view_of` (crates/store/src/tables/files.rs) shows the first piece's figures until the last is keyed, and then only the last's.

**Fix.** `by_operator` has each operator's most in any piece or rescue. See [What a message's row says](../one-row-for-a-message.md).

**Test.** `exposure_of_a_file_omits_operators.py`
