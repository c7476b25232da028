# `doctor` said to erase the folder that had the only copy

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** Three members went back to a snapshot from before a fourth was added. The fourth's `doctor` said that it had been
removed: "Erase the folder."

**Cause.** A member that the serving ones did not list was taken for a removed one. They also do not list one that they have forgotten.

**Fix.** A member's status has the lowest id that it has never given out. A folder at or above that gets the problem `member_forgotten` and
"Erase nothing", whether or not its member runs.

**Test.** `tests/bugs/operators/doctor_says_erase_only_copy.py`.

**Cost.** None.
