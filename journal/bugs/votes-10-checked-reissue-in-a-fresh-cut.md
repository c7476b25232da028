# A reissue on the smaller side of a fresh cut undid a published revocation

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** After the cut healed, the seized key was in force everywhere.

**Cause.** The reissue counted as checked by [a false publication](votes-1-published-in-a-fresh-cut.md), so no node refused it.

**Fix.** That bug's.

**Test.** `tests/bugs/reissues/checked_reissue_in_fresh_cut.py`.

**Cost.** None.
