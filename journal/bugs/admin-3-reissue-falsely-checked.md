# A reissue on the small side of a cut counted as checked

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** After the cut healed, a published revocation was undone on every node.

**Cause.** The [stale flag](admin-2-published-through-a-second-office.md).

**Fix.** The same.

**Test.** `tests/bugs/reissues/reissue_falsely_checked.py`.

**Cost.** None.
