# Rotating a forked delegate key stopped all mail until the reissue

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** All nodes held one roster, and none confirmed another.

**Cause.** [Our fix](signing-2-late-enrolment-stops-offices.md) made an edition name the last voiding. A list that is not whole covers only its own
last update, so it did not cover itself.

**Fix.** A list that is not whole names its last update, as before.

**Test.** `tests/bugs/rotations/rotation_after_fork_stops_mail.py`.

**Cost.** None.
