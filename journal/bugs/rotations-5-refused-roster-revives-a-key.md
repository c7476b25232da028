# Our fix for a disowned office let a seized key come back

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The old key had enrolled and revoked an office. The second enrolled the same key unaware, and the third reissued from that file.

**Cause.** [That fix](marks-4-next-rotation-disowns-an-office.md) took two entries that the signer did not know for the work of one key. These came
from two.

**Fix.** The same as for [the office that was still disowned](rotations-3-routine-reissue-disowns-an-office.md).

**Test.** `tests/bugs/rotations/as_in_refused_roster_revives_key.py`, which failed before.

**Cost.** None.
