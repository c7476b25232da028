# A routine reissue still disowned a working office

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** As [before](marks-4-next-rotation-disowns-an-office.md), with a root that drafted on the file that an import had written.

**Cause.** That fix asked whether the signer knew of the two entries. What matters is whether one key signed both, and so has settled them.

**Fix.** It compares the keys that last wrote the two.

**Test.** `tests/bugs/rotations/rotation_on_imports_file_disowns_office.py`, which failed before.

**Cost.** None.
