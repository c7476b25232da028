# Two offices whose own queued mail takes their inbox's room block each other for good

**Open.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Why mail always moves" (docs/protocol.md). "An office full of its own messages can still get rid of them" (crates/store/src/disk.rs). The thresholds are in docs/store.md, but not that they can lock.

**Trigger.** Plain use on small disks, after one outage. Each office has 160 MiB free and an empty inbox. While the relays are out of reach, each accepts 40 MB for the other.

**How it shows.** All 400 messages read `recipient_full` 90 s after the relays are back. Both inboxes are empty, and each disk has 118 MiB free. No reader can help. 3 of 3 runs. If only one sends (the control), all arrives in seconds.

**Cause.** `Disk::can_accept` (crates/store/src/disk.rs) takes new mail down to one reserve, and `Disk::inbox_room` is zero below two. So an office's own outbox closes its inbox, and only the other's inbox could drain that outbox.

**Fix to try.** Let deliveries use some of the room that the office's own undelivered mail has taken. Or stop new mail above the inbox's line.

**Test.** `two_outboxes_block_each_other.py`
