# One unreadable sector stopped `key adopt` for good

**Found by.** An independent tester (a model).

**How it showed.** Every try ended with "Input/output error". A successor cannot run the former office, so all its mail was out of reach.

**Cause.** A sector counts as bad only after failing for 10 s in one process, and adoption stopped at the first failure.

**Fix.** It goes on trying for those 10 s, and then counts that content as damaged, provided that the rest of the file can be read. It also
mends a bad page of the history first.

**Test.** `tests/bugs/damage/adopt_stops_at_bad_sector.py`.

**Cost.** 10 s for each message that lies on a bad sector.
