# With one member down, a read error that had passed kept the office stopped

**Found by.** An independent tester (a model), on real processes. It came from [an earlier fix](disks-5-bad-page-stops-office.md).

**How it showed.** One of three members was down, and another could not read a page for 25 s. Both that ran then stayed `disputed`, though their disks were sound.

**Cause.** After 20 s that member refused the request which the other had accepted, and no tie is broken while a voter is silent.

**Fix.** While a voter is silent and the others are no majority, the member [keeps trying](lead-two-refuse-and-the-third-accepts.md), and goes on when the page reads.

**Test.** `tests/bugs/damage/passing_read_error_stops_two.py` failed on the code before.

**Cost.** None.
