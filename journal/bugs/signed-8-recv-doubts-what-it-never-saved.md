# After two interruptions, `recv --out` stopped over mail that it had never saved

**Found by.** An independent tester (a model), under load.

**How it showed.** Each later run exited 1 and named a whole batch, though the folder was empty and nobody had moved a file.

**Cause.** A leftover draft is the proof that [its message has no file](known-21-recv-saves-again.md). The second run deleted the drafts, and knew that only in memory.

**Fix.** It renames them, which also keeps a stalled reader from naming them, then takes their messages off the list, and then deletes them.

**Test.** `tests/once.rs`, `a_draft_that_was_never_named_is_not_in_doubt...`.

**Cost.** One more list to write after an interruption. If the disk has no room for it, the question can still be asked in vain.
