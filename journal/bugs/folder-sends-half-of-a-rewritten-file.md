# The drop folder sent part of a file that had just begun to be rewritten

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An exporter began `stock.csv` anew as the folder took the old one. Its first line arrived as one file, and its rows as another.

**Cause.** Two folders were made and synced between the check and the rename, and the job sent whatever it then found.

**Fix.** The folders come first. The check and the rename happen under one lease, which makes a writer wait. If one has come, the file goes back before it is let in. The tester's guess was to hold the lease and no more, but a waiting writer has already looked up the name, and would write into `sending`. A job whose file changes all the same fails, and sends nothing.

**Test.** `folder_sends_half_of_a_rewritten_file`.
