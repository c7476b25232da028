# One list of drafts took 1.3 GB

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** Fifty drafts each named 100 files of 2 GiB, with nothing uploaded.

**Cause.** A path was made for each MiB of each declared file, and the list then threw them away.

**Fix.** Paths are made only for a sent letter that is opened, whose files are all stored. Four lists are built at a time.

**Test.** `crates/node/tests/api/page.rs`, `a_file_that_a_draft_only_names...`.

**Cost.** None.
