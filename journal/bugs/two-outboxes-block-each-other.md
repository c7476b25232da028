# Two offices whose own queued mail takes their inbox's room block each other for good

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Why mail always moves" (docs/protocol.md). "An office full of its own messages can still get rid of them" (crates/store/src/disk.rs). The thresholds are in docs/store.md, but not that they can lock.

**Trigger.** Plain use on small disks, after one outage. Each office has 160 MiB free and an empty inbox. While the relays are out of reach, each accepts 40 MB for the other.

**How it shows.** All 400 messages read `recipient_full` 90 s after the relays are back. Both inboxes are empty, and each disk has 118 MiB free. No reader can help. 3 of 3 runs. If only one sends (the control), all arrives in seconds.

**Cause.** `Disk::can_accept` (crates/store/src/disk.rs) takes new mail down to one reserve, and `Disk::inbox_room` is zero below two. So an office's own outbox closes its inbox, and only the other's inbox could drain that outbox.

**Fix.** `Disk::room_to_receive` gives the inbox back what the office's own mail has taken, down to 55 MiB free, and only while the inbox has under 48 MiB. Without that last bound, incoming mail could take the whole reserve of an office with a backlog, which could then send nothing urgent. Stopping new mail above the inbox's line would have let a full inbox stop all sending.

**What is left.** A large file needs 16 MiB more than its length, so it may still wait. Members keep the old line, since their placing of copies goes by it.

**Test.** `two_outboxes_block_each_other.py`
