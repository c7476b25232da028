# A clean stop of all members marks mail that was still waiting

**Found by.** An independent tester (a model).

**How it showed.** All members got SIGTERM. Mail that was first sent after that arrived as `redelivered`, and a cancelled message failed with `maybe_delivered`.

**Cause.** Members never log `Stop`, so the next incarnation cannot vouch that it holds all that the last one did.

**Fix.** **Open.** The marks err on the safe side, and the obvious fix would not. If the member that takes the majority away logged `Stop`, the same incarnation
could still go on: a member that had left earlier may be back already. Disks that were copied at that entry would then vouch for an incarnation
that went on to show mail, and it would be shown again with no mark. A safe fix needs an entry that closes the incarnation for good, and a start rule
that draws a new one after it, also for members that are still running. That was not tried.

**Test.** `tests/bugs/record/clean_stop_of_members_marks.py` is expected to fail.

**Cost.** None.
