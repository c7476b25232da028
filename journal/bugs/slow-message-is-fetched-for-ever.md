# A message that fits is downloaded and dropped for ever, if it comes slowly

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "A recipient takes no more from a sender whose uncollected mail would exceed the disk that is still free, and says so" (docs/protocol.md). Arriving shares are not meant to count: the same bug was fixed for a file's pieces.

**Trigger.** Plain use on a small disk, with default settings at the recipient. It has 40 MiB of uncollected mail and room for 56 MiB more. A message of 8 MB comes at 12 Mbit/s.

**How it shows.** After 100 s the message still reads `sending`, and its sender has sent 134 to 139 MB. The recipient's status shows no lack of disk. 3 of 3 runs. On a fast link (the control) it arrives at once.

**Cause.** The transfer's own share log takes about 17 MiB. `Cursors::lack` (crates/protocol/src/order/cursors/room.rs) adds `lent_disk` back only for a piece. So the whole message has no room and is dropped. That erases the log, `has_room_again` holds, and it is sent again.

**Fix.** Messages and pieces both go by `room_at_rest`, which adds back what arriving shares have taken.

**Test.** `slow_message_is_fetched_for_ever.py`
