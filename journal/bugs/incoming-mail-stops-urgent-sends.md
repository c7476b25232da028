# Incoming mail stops the urgent sends of an office with a backlog

Found by an independent tester (a model) in 0.7.0.

**Promise.** As a disk fills, incoming mail stops before new messages do (docs/store.md).

**How it shows.** An office with 200 MiB free queues 74 MiB. One sender leaves 24 MiB in its inbox. An urgent note of four bytes then gets 507 `disk_full`, with 98 MiB free. Before [the inbox got this room](two-outboxes-block-each-other.md), the note was accepted.

**Cause.** `Disk::room_to_receive` stops at 55 MiB free. New mail needs 64 MiB and the room that is set aside for the keys of queued mail. The bound of 48 MiB on the inbox takes no account of either.

**Fix.** For urgent mail, the room set aside for keys is less by what the inbox has taken past its usual line.

**Cost.** The line of 64 MiB still holds for all mail. An office whose backlog has brought it near that can so lose its last room to incoming mail, until that is collected. Without that room, two offices block each other for good.

**Test.** `room/incoming_mail_stops_urgent_sends.py`
