# The rotation that cures a restored delegate undid the revocation that nodes had defended

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** The new key's folder started from the restored one, and `reissue --office` kept its entry.

**Cause.** Of two entries by the retired key the higher version won, and the fork's was higher.

**Fix.** One that overlooks a voiding in the other copy loses.

**Test.** `tests/bugs/rotations/rotation_after_restore_undoes_revocation.py`, which now sends to the name that the office is left with.

**Cost.** None.
