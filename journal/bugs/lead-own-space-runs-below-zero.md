# A member's count of its own space could run below zero

**Found by.** The developers (models), in the aftermath of `tests/bugs/damage/three_damaged_and_an_old_disk.py`.

**How it showed.** A debug build panicked in `settle_placements`. By reading, a release build would have counted nearly 2^64 bytes in use until its next start.

**Cause.** After an old disk, two listed copies can lie on one block. A running member counts both, and a start counts the block once. Both were then taken off.

**Fix.** The count stops at zero. It can be some blocks too low until the next start.

**Test.** None of its own. That script reached it in some runs, and now ends before.

**Cost.** None.
