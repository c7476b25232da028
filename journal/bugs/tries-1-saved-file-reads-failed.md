# A saved file read `failed` if a piece's first try arrived and its second failed

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** `send` exited 4 for good, and `cancel` 0.

**Cause.** [Our fix](repeats-3-send-after-cancel-sends-a-tail.md) sends a piece in doubt again, and the file's id stood only for the latest tries. We had seen that, and wrongly left it as rare.

**Fix.** `POST /v1/files` also takes the earlier tries that may arrive. A piece that is given up counts as the one of them that has come furthest.

**Test.** `tests/bugs/files/whole_file_reads_failed.py`, which failed before. It uses a mailbox where the tester's script stalled a disk for a set time.

**Cost.** One more record for such a file.
