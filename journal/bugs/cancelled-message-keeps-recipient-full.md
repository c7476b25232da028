# One large message that did not fit stops its sender's notes for good, also after it has failed

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "A recipient takes no more from a sender whose uncollected mail would exceed the disk that is still free" and "Why mail always moves" (docs/protocol.md). Mail "resumes within 2 s of there being room" (docs/limits.md).

**Trigger.** An ordinary fault and plain use. The recipient has an empty inbox and room for 6 MiB. A bulk message of 8 MB waits as `recipient_full`, and is cancelled. It reads `failed`.

**How it shows.** A later note of 6 bytes, on another channel and of a higher priority, reads `waiting`, `recipient_full` after 90 s. A restart of the sender does not help. Another office's note arrives at once. 3 of 3 runs. The control passes.

**Cause.** `Receiver::wait_for_room` (crates/protocol/src/conversation/receive/files.rs) sets `full` with that message's size. Only `Receiver::step` (receive/mod.rs) clears it, once that size would fit. Nothing notices that the message is no longer owed. A file's piece has such a check, in `piece_waits`.

**Fix.** Every message without room now waits as a file's piece did, with its place, and the wait ends when that is no longer next. `full_from` is worked out from those for each ack. A message that no collecting could make room for holds up only its own channel.

**Cost.** A sender that restarts sends one window again before it hears that there is no room.

**Test.** `cancelled_message_keeps_recipient_full.py`
