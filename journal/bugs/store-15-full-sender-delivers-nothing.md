# A sender whose own mail had filled its disk delivered nothing

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Eight messages of 8 MiB were accepted with the link down, which left 66 MiB free. When the link returned none arrived, even after a
restart.

**Cause.** An office's commands become durable in order. The third key had no room and waited at the head of that queue. Behind it waited the contact
that each offer needs, and the receipts that would have freed room.

**Fix.** The store refuses a key that has no room (`Change::NoRoomToKey`), by its measurement or after a write has failed. The sender drops that train
before it can get a permit, and tries the queue again each second. It keys nothing later in that queue first, since such keys could use up the room
for good. The mail reads `disk_full`, and the status keeps its `write_error`.

**Test.** The simulator's `room::a_sender_with_room_for_one_key_drains_and_says_why_the_rest_waits`, and `tests/bugs/room/full_sender_wedges.py` on a
real small disk.

**Cost.** One look at the free disk for each train that is keyed. A queue without room loads and splits one train a second in vain. Members are not
covered: one member's disk must not decide a command's effect.

**Tried and dropped.** Keying only what the measured room allows was considered first. A quota, or free space in small pieces, shows only when a write
fails, so a refusal was needed anyway.
