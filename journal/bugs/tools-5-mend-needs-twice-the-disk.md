# Mending one page needed room for all the mail a second time

**Found by.** An independent tester (a model).

**How it showed.** With 72 MiB queued and 55 MiB free, a bad page of an index kept the office from starting. 0.4 had started.

**Cause.** Mending went through a whole backup, and then threw its bodies away. A failure ended the start.

**Fix.** Only the rows are copied, and the office starts even if that fails.

**Test.** `tests/bugs/damage/mend_needs_twice_the_disk.py`.

**Cost.** Mending needs as much free disk as `store.db` takes.
