# A bulletin was refused whole if all its keys did not fit the disk

**Found by.** An independent tester (a model), on real processes.

**How it showed.** 8 MiB for 11 offices got 507 with 250 MiB free, on 48 relays. 0.4 delivered it.

**Cause.** [Our own fix](known-4-spares-give-way.md) set room aside for each recipient's key at once.

**Fix.** A bulletin needs room for one key. Its keys take what is free, and wait for earlier ones to be collected.

**Test.** `tests/bugs/room/bulletin_refused_whole.py`.

**Cost.** A bulletin that nobody collects can take the room of other mail's keys. That mail then waits as `disk_full`, and nothing is erased.

**Tried on paper.** Keying a bulletin only from room that is not set aside can leave it waiting for the room of mail that is queued behind it.
