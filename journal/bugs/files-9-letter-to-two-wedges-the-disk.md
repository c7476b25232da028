# Letters to several offices had no room set aside for their keys

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A file of 36 MiB for two offices, and then letters until the disk refused them. 67 accepted messages waited as `disk_full` for good.

**Cause.** [Our own fix for bulletins](disks-4-bulletin-refused-whole.md) set nothing aside for any shared body. But a file's keys all stay until it is collected.

**Fix.** A piece keeps room for each recipient's key. The row says that it is one in the top bit of its shared body's number, so no format changes.

**Test.** `tests/bugs/files/letter_to_two_wedges_the_disk.py`, the tester's.

**Cost.** On a small disk, later mail is refused sooner. Pieces that 0.4 accepted keep room for one key.
