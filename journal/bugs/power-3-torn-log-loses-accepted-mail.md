# One torn block of the database's log lost accepted mail

**Found by.** An independent tester (a model).

**How it showed.** At each of 18 power cuts that tore a block, the last accepted message gave 404. The documents admitted it.

**Cause.** SQLite assumed that a write harms no byte outside it, so a commit shared a block with the one before. Each start also wrote the
whole log over itself.

**Fix.** The database is opened with `psow=0`: a commit is padded to a block's end, and pages that share a block are logged together. A
start copies the log to a new file.

**Test.** `a_torn_block_of_the_log_takes_no_earlier_commit_with_it` and `a_start_writes_nothing_over_the_log` in `store/tests/replacing.rs`;
`tests/bugs/power/w11_torn_log_loses_accepted_mail.py`.

**Cost.** About three times the bytes of log for a small commit, and so a checkpoint every 10 commits, where it was 36.

**What we got wrong, and what is left.** `psow=0` alone lost mail, as the sweep of disk faults showed. SQLite writes the end of the padding
after its sync, a failed sync can drop that, and every later commit then fails its checksum. So the log is written again after a failed
commit or checkpoint, and SQLite's own checkpoint, whose failure nobody hears, is off. By reading, padding also means that a commit which
ran out of room can be whole in the log, so it is spoilt before a client hears 507. The log is still written over itself after a disk error
and at a start with no free disk, where a power cut that tears a block in that moment can harm it.

**Test of what is left.** `a_start_on_a_full_disk_writes_nothing_over_the_log` is expected to fail. No fix was tried.
