# On a full disk, one slow download stopped all other large reads

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** Another program had filled the disk. While one client read 8 MiB at 400 kbit/s, another's read of 2 MiB waited a minute
and got 503.

**Cause.** A body that outlasts its turn in memory moves to a spool on disk. With no room for that, it kept its memory until the client had
read it all.

**Fix.** It gives the memory back, and the body is read from the store again whenever the client can take more.

**Test.** `tests/bugs/room/slow_download_blocks_on_full_disk.py`, which also checks the slow client's bytes.

**Cost.** On a full disk, a slow client makes the office read a body many times. Its download breaks off if someone else collects that
message meanwhile.
