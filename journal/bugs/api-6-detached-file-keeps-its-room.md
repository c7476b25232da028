# A file that was taken off a draft kept the disk full

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** A file too large for the disk was attached and left out again. For up to an hour the office took no mail, urgent mail
included.

**Cause.** Only the hourly sweep and an erasure deleted chunks that no letter names.

**Fix.** A save that drops a file deletes them too.

**Test.** `crates/node/tests/api/page.rs`, `a_file_that_is_left_out...`; `tests/bugs/room/detached_file_keeps_disk_full.py`.

**Cost.** Such a save reads every letter's record.
