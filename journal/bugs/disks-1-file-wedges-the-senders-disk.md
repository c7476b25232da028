# A large file wedged its sender's disk for good

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A file of 100 MiB stopped halfway with 330 MiB free, and its pieces could be neither cancelled nor collected.

**Cause.** [Our own fix](known-4-spares-give-way.md): its delivered pieces stay with their keys, and nothing checked that the whole would fit.

**Fix.** That of [two files](record3-1-two-files-wedge-the-outbox.md): such a file is refused at its first piece.

**Test.** `tests/bugs/files/file_wedges_senders_disk.py`.

**Cost.** 0.4 sent that file, by dropping the copies that guard it. `spares_give_way` still does.
