# `send --wait` exited 1 for a delivered file while its office still ran 0.4

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The program had been replaced, and the office had yet to restart. The error was "unknown field `key`".

**Cause.** [Our fix](repeats-2-resent-file-is-called-removed.md) asks by key. We had taken that for an acceptable cost.

**Fix.** After a delivery, `send` then asks by id. A repeat with no `--key` still needs the new office, so it sends nothing and says to restart that.

**Test.** `tests/bugs/repeats/newer_command_older_office.py`, the tester's.

**Cost.** None.
