# A large file that was lost at its recipient read plain `delivered`

**Found by.** An independent tester (a model).

**How it showed.** A file's spare was erased, and a bit went bad at the recipient in any piece but the last. The sender showed no reason and counted no loss.

**Cause.** Only the last piece stands for a file. `stop_files` gave up the other pieces of a lost one only if they were pending, so the last stayed delivered.

**Fix.** A lost piece settles all its file's delivered pieces as lost, in the same command. That also frees their rows.

**Test.** `states/lost_file_reads_delivered.py`.
