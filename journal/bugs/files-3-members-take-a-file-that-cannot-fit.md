# Members accepted a file that their disks could not hold

**Found by.** An independent tester (a model), on real processes.

**How it showed.** 12 of 25 pieces went, each repeat got 507, and the disks stayed full.

**Cause.** Members ask for room before the log does, and that question left out the rest of the file.

**Fix.** It counts the rest and its keys, as a plain office does.

**Test.** `tests/bugs/files/members_take_file_that_cannot_fit.py`, the tester's.

**Cost.** Each member that takes a piece needs room for the whole file, though it will hold only some of it.
