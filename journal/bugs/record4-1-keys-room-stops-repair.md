# Members with mostly empty disks made no copies while much mail was queued

**Found by.** An independent tester (a model), on real processes. It came from [an earlier fix](disks-3-spare-counts-member-without-room-for-keys.md).

**How it showed.** Four members had queued mail until they refused more, with 525 of 600 MiB free. A lost member's copies were never made again, so the next loss cost 22 of 82 messages. A planned `member remove` never ended.

**Cause.** One flag said both that a member takes no new mail and that it takes no copies. That fix set it for the room of keys, which all members set aside alike.

**Fix.** Members ask each other every 2 s what their disks can take, and a repair goes to one that has room for it, flag or not. A copy comes before the room for keys: mail that waits for disk is not lost.

**Test.** `tests/bugs/record4/keys_room_stops_repair.py` failed on the code before.

**Cost.** One small question between each two members every 2 s.

**Weighed.** A second flag in the log would have changed the record of members, which 0.4's stores have too. Trying the full ones blindly would send 2 MiB a second to a disk that is really full.
