# Members with mostly empty disks made no copies while much mail was queued

**Found by.** An independent tester (a model), on real processes. It came from [an earlier fix](disks-3-spare-counts-member-without-room-for-keys.md).

**How it showed.** Four members had queued mail until they refused more, with 525 of 600 MiB free. A lost member's copies were never made again, so the next loss cost 22 of 82 messages. A planned `member remove` never ended.

**Cause.** One flag said both that a member takes no new mail and that it takes no copies. That fix set it for the room of keys, which all members set aside alike.

**Fix.** The flag has become four levels of room, of which the first two are stored as it was. One says that only the room for keys is short. Such a member counts as none to spare, and still takes repairs and keeps its conversations.
A copy comes before the room for keys: mail that waits for disk is not lost.

**Test.** `tests/bugs/room/keys_room_stops_repair.py` failed on the code before.

**Cost.** None.

**Tried.** Our first fix had members ask each other for their room. That served repairs, but not [what the log decides](record4-6-keys-room-stops-deposits.md).
