# `cancel` exited 0 for mail that may have been delivered

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** A message had failed with `maybe_delivered`. `cancel` printed that, and exited 0, so a script took the mail for recalled. So it did for a bulletin.

**Cause.** The code asked only whether it had failed.

**Fix.** It exits 1, as for mail that has been delivered.

**Test.** `tests/bugs/sending/cancel_in_doubt_exits_0.py`.

**Cost.** None.
