# `recv --out` saves a file again if it is moved while that `recv` runs

**Found by.** An independent tester (a model), with readers that were killed at random while another program emptied their folder.

**How it showed.** One `recv --out` ends between saving and collecting. The next one finds the saved file, and so asks nothing. The file is moved away while it fetches the message, and it saves a second one.
That doubled 1 and 12 of 1,050 messages in two runs. Held open with a pause, it shows in 12 of 12 runs, and the control passes.

**Cause.** `save` in `src/mail/recv.rs` looks for the file before the download, to decide whether to ask. `name` in `src/mail/recv/files.rs` looks again after it, and takes a missing file for one that was never saved.

**Fix.** Not attempted. Without `--again`, `name` could fail if it has lost track of the file by then. The next `recv` would ask.

**Test.** `receiving/file_moved_during_recv_is_saved_again.py`, expected to fail.
