# Mail that was collected failed with no `maybe_delivered`

**Found by.** The outside check and the explorer, once their excuse for a missing mark asked for a rollback that went unnoticed.

**How it showed.** A sender's backup held a message that was not yet keyed. The message was collected, its recipient lost its disk, and later mail arrived.
The restored sender reported it `failed`, `superseded`, as one that was never delivered. In explorer seeds 156 and 1356 a cancel did the same.

**Cause.** A failure says `maybe_delivered` only if the row is in doubt and has left. A restored row does not know that a lost start keyed it.

**Fix.** A queue that is in doubt because both disks may have gone back is in doubt whole, and its skips have a verdict of their own, which asks nothing of the row.
Marking every skip of an earlier start's mail would have been shorter, but would also mark mail that surely never left after two plain restarts.

**Test.** `tests/bugs/rollbacks/superseded_mail_was_collected.py`, and the four seeds, in the simulator's `the_seeds_that_found_bugs_keep_every_promise`.

**Cost.** Such mail fails with `maybe_delivered` even if it never left.

**A wrong guess.** The first script let the offices meet before the backup, and passed: the message was then keyed at once.

**A second hole.** In seeds 228 and 990 such mail was shown again unmarked. A sender that remembers no store of its recipient asks the roster whether that one has
had another, and the recipient's claim may not have reached it yet. It now compares the store that the recipient names with the one that it began with, under its first key.
