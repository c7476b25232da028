# A repeated reissue undid the new key's rename

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The thief and the new key had both renamed an office, and the new key had given the old name to another. After the repeat, that
one's mail went to the first.

**Cause.** [Our fix](rotations-4-repeat-after-a-successor.md) kept the signer's voidings and successors, and not its names.

**Fix.** It keeps those too.

**Test.** `tests/bugs/rotations/repeat_drops_rename.py`, which failed before.

**Cost.** None.
