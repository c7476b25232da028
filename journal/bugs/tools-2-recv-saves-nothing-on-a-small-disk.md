# `recv --out` saved nothing when the inbox held more than the folder had room for

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** With 2,000 messages of 4 KB waiting and 4 MiB free, five runs saved none. 0.4.0 saved what fitted.

**Cause.** It came with [the fix for repeated saves](known-21-recv-saves-again.md). A batch's drafts filled the disk, their list then had no
room, and the whole batch was dropped.

**Fix.** While the list does not fit, the later half of the drafts is deleted and left for the next round.

**Test.** `tests/bugs/receiving/recv_saves_nothing_on_small_disk.py`.

**Cost.** On a disk that is nearly full, some messages are read more than once.
