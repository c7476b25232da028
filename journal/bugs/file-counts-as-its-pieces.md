# One waiting file counts as many undelivered messages

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "A file of up to 2 GiB is one message" (docs/api.md). "No client sees the others" (docs/protocol.md, of its pieces). The metric's help is "Messages neither delivered nor failed".

**Trigger.** Plain use. One file of 30 MiB waits for an office that is off.

**How it shows.** `splitmesh status` says "outbox 1 message, 40.91 MiB; 8 undelivered", and `undelivered_messages` is 8. 3 of 3 runs, and the control passes. `keyed_messages_total` and `received_messages_total` also rise by one for each piece.

**Cause.** `Queue::undelivered` in `crates/protocol/src/conversation/send/queue.rs` counts positions. `outbox_messages` leaves inner pieces out, and this does not. The fleet view takes the same figure.

**Fix.** A queue knows which of its positions are inner pieces, and leaves them out. The counters of keyed and received messages count a file once too.

**Test.** `file_counts_as_its_pieces.py`
