# On a disk that another program had filled, collecting did not help, or was refused

**Found by.** An independent tester (a model).

**How it showed.** With 4 MiB free, 200 MiB were collected and every send still got 507. With nothing free, collecting itself got 507.

**Cause.** Only the end of `bodies` was ever given back, so one later message kept all of it. The database cannot use space inside that
file, and had no room of its own.

**Fix.** Under a quarter of the reserve, the zeroed blocks of `bodies` become holes. Holes do not count as reusable, and a start does not
fill them with zeros. A plain office also holds 2 MiB in `data/ballast`. It gives that up then, and at once copies its log into the
database, so that later commits overwrite the log and need no new disk.

**Test.** `tests/bugs/room/collecting_frees_no_room.py` and `full_disk_refuses_collect.py`.

**Cost.** 2 MiB of disk for each plain office, and one more look at the disk for each commit. A file with holes is read before it is zeroed.

**What we got wrong, and what is left.** The first draft asked the kernel where the holes are. That call walks to the end of the data each
time, so zeroing would have been quadratic. A file system that cannot make holes gives back only the ballast. Members [needed ballast too](lead-full-members-refuse-collect.md).
