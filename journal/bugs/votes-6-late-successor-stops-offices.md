# A late succession and a rotation stop offices until the reissue

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** As with [a late enrolment](signing-2-late-enrolment-stops-offices.md), after a split in which neither side had a quorum.

**Cause.** A succession both voids and grants. Nodes may not go on without the first, or take the second from less than a quorum.

**Fix.** None yet. `reissue --office` ends it.

**Test.** `tests/bugs/reissues/late_successor_wedges.py`, expected to fail.

**Tried, and wrong guesses.** Not built: a node could void the old key and leave the new one aside. An entry is one signed update, so that needs a
second kind of state beside the list.
