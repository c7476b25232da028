# The advised repeat of a reissue failed for good

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The new key had named a successor without `--office`, and the thief had changed the same office unseen. The repeat said that the
key was in two places, or dropped the successor.

**Cause.** The thief's unseen entry displaced the new key's own before the repeat picked out its own work.

**Fix.** On a repeat, a voiding or a successor by the key in force stands, unless the other entry voids that very key.

**Test.** `tests/bugs/rotations/repeat_after_successor.py`, which failed before.

**Cost.** None.
