# A relay that root had started once never kept the starts again

**Found by.** An independent tester (a model), on real processes. It was a gap in [that fix](known-14-mailbox-replays-after-rollback.md#relays-that-restart).

**How it showed.** `starts` was root's, so the relay's own user could neither read nor write it, and `doctor` said nothing.

**Cause.** The new file was not given to the folder's owner, and was not among those whose owner is checked.

**Fix.** Both.

**Test.** `tests/bugs/access/roots_starts_file.py`, which was seen to fail before.

**Cost.** None.
