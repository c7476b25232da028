# At members near the room for keys, one mailbox that was off stopped mail for all others

**Found by.** An independent tester (a model), on real processes. It came from [an earlier fix](disks-3-spare-counts-member-without-room-for-keys.md).

**How it showed.** Urgent mail for an office whose mailbox was on waited as `disk_full`, with three quarters of each disk free.

**Cause.** When members are full, only one parcel waits for its key at a time. That fix made them count as full for the room of keys, and the one parcel was for a mailbox that was off.

**Fix.** That rule again asks whether the disks are [really full](record4-1-keys-room-stops-repair.md).

**Test.** `tests/bugs/room/keys_room_stops_deposits.py` failed on the code before.

**Cost.** None.
