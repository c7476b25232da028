# Two members refuse a send for damaged rows, and a replay accepts it

**Found by.** The developers (models), who looked for [this mistake](lead-two-refuse-and-the-third-accepts.md) elsewhere.

**How it showed.** One send met damage at two of three members while the third was paused. They refused it, and accepted another. One of the two then went back to a snapshot from before its damage. It and the third accepted the
refused send and outvoted the survivor, so the other send's id named the wrong message. The damage was planted with a trigger.

**Cause.** A row that fails its checksum is an outcome at once, and a majority confirms it, though a voter exists that would come to another.

**Fix.** None. It is open, and takes four faults. A snapshot checks all live rows, so damage there is not copied from one member to another.

**Test.** `tests/bugs/members/two_damaged_rows_and_an_old_disk.py` is expected to fail at times. It showed in 10 runs of 10.

**To try.** Give such damage the way of a bad page, with no wait of 20 s: copy from a voter that has gone on, and refuse only when all have met damage. That was not built. Its price is that damage which all share, or a fault in our own code that
a peer can reach, would stop an office that has a member down.

**Weighed.** A member could refuse to give way to one that differs from what it has matched. It forgets that at a restart, and the two others would go on without it.
