# One enrolment stops offices of 0.4, if the delegate's key was ever rotated

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** They could not take the new office's id, so their rules were no longer confirmed, and their mail waited.

**Cause.** Each delegate key now has its own range of ids, and 0.4 refuses those past 250,000. Our fix for roster 1 caused it.

**Fix.** None. It fails safely, and ends with those offices' upgrade. The upgrade steps put the signers last, which avoids it. The older fault gave
mail to the wrong office, so that fix stays.

**Test.** `tests/bugs/upgrades/new_id_stops_old_offices.py`, expected to fail.
