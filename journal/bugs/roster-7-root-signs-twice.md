# One root signed two charters of one version

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Two `network sign` waited at "Sign it?" in two terminals. Both exited 0, and folders that took one each could never merge.

**Cause.** The root's journal was checked before the question and written after it, with no lock.

**Fix.** The root's folder is locked for the whole command, as a signer's is.

**Test.** `tests/bugs/roster/root_signs_twice.py`.

**Cost.** None.
