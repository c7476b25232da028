# Members whose disks another program had filled could not collect

**Found by.** An independent tester (a model), as a lead.

**How it showed.** With no byte free at three members, 22 of 1,500 messages were collected, and then every request got 503.

**Cause.** Only a plain office kept [ballast](store-13-collecting-frees-no-room.md). An earlier run by hand had passed, probably within the room that the log zeroes ahead.

**Fix.** A member keeps 8 MiB, since its log needs a few seconds' worth before it is purged. It looks at the disk twice a second, because no work reaches the store while the log cannot be written.

**Test.** `tests/bugs/room/full_members_refuse_collect.py`.

**Cost.** 8 MiB of disk for each member, or a 64th of a small one. A program that takes that room too, once it is given up, stops the office until some is freed by hand.
