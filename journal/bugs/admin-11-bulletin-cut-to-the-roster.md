# A bulletin's report and cancel stopped at the roster's present size

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** A reissue dropped three of its recipients. The cancel missed two, who got it once they were back.

**Cause.** To bound what a made-up id can load, we read as many rows as there are offices. That number can fall.

**Fix.** Rows are read until a recipient comes twice.

**Test.** `tests/bugs/roster/bulletin_cut_to_roster_size.py`.

**Cost.** None.
