# A repeated `send` exited 0 for a file that its recipient had lost

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it.

**How it showed.** The pieces had no spares, and the recipient lost its disk. The repeat sent nothing, removed its note and exited 0.

**Cause.** A piece that reads `delivered` counted as sent, whatever its reason.

**Fix.** With no `--key`, `send` gives that file up and exits 1, and then begins afresh. Under a key it still reports what that key has sent, as for a short message.

**Test.** `tests/bugs/files/repeat_of_lost_file_exits_0.py`, which failed before.

**Cost.** None.
