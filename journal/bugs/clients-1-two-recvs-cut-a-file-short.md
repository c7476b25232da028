# Two `recv --out` saved a large file cut short

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** One `recv --out` lost its turn in a restart while suspended, and was resumed while a second saved a 400 MiB file. The
second exited 0 with a third of the file, and collected it.

**Cause.** Every reader renamed its draft of a large file to one shared name, so that a killed reader's gigabytes would be replaced. The
live reader checked the digest of what it read, and then published by path, which was now the other's file.

**Fix.** Each draft has a random name of its own, in a hidden folder for that office and channel (`src/mail/recv/drafts.rs`). A reader that has
confirmed its turn deletes the other drafts there. That frees a killed reader's disk, also for small messages, whose drafts were never
cleared, and stops a stale reader from naming any more files. The worst that a stale reader can do is delete a live draft, which fails that
save and loses nothing.

**Test.** `tests/bugs/receiving/two_recvs_truncate_file.py`; `tests/once.rs`, `what_a_cut_off_recv_has_saved...` for the clearing.

**Cost.** One more request and a folder made and removed for each batch.

**Tried and set aside.** `O_TMPFILE` needs a descriptor for each of 4,096 drafts, and FAT lacks it. `flock` on the folder fails on NFS, and
clashes with a user's own lock on it.
