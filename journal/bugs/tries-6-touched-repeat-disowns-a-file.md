# A keyed repeat said that a delivered file would not arrive, if that was touched

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The file was touched while the repeat read it. The advice, to use a new key, would have delivered it twice.

**Cause.** `send` gave the file up before it had asked what the key had sent.

**Fix.** It says that it sent nothing this time, and to repeat the command.

**Test.** `tests/bugs/files/touched_repeat_disowns_file.py`, the tester's.

**Cost.** None.
