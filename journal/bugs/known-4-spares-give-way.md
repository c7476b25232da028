# Delivered mail was lost because its sender had dropped its copy

**Found by.** The project's own documents. A script repeated it on real processes.

**How it showed.** A sender that was short of room erased its spares. When the recipient then lost its disk, that mail was gone. With a 101st channel,
or past a million rows, it even stayed plain `delivered`.

**Cause.** Delivered mail gave way to new mail, against the promise that a sender keeps a message until it is collected.

**Fix.** Spares stay, and new mail is refused with 507. They count against their recipient's part of the outbox, so an office that never collects
stops only its own mail. `spares_give_way = true` brings the old behaviour back, for a recipient that will never collect. Mail that is then forgotten
reads `delivered`, `unconfirmed`.

The two behaviours are two commands, and the old one keeps its place in the members' log. A field in the limits would have changed that log's layout,
and a changed rule would have let an upgraded member refuse what the others had accepted.

**Test.** `tests/bugs/room/spare_gives_way.py`, `channel_limit_hides_loss.py`, and
`outbox::a_recipient_that_does_not_collect_keeps_its_spares_and_fills_only_its_own_part` in the node's API tests.

**Cost.** Availability. Sends to an office that leaves 10 GiB, 250,000 messages or 100 channels uncollected are refused, and four such offices fill the outbox.

**The rest: keys of queued mail.** Spares still gave way when mail that was already accepted had no disk for its key. Only keeping them was tried first:
`full_sender_wedges.py` then delivered 2 of 8, and the rest would have failed at their deadline. So each key's room is now set aside when its message is
accepted, and new mail, drafts and held parcels cannot take it. No spare gives way unless the settings say so. If another program or the inbox takes that
room, or few relays make keys larger, queued mail waits as `disk_full`. The tests are `room/spare_gives_way_to_queued_mail.py` and
`room/spare_stays_on_filled_disk.py`, and both lose mail on the code before.

That costs queueing space: an office without a link queues 62% as much on a full disk with 120 relays or more, and 26% with fewer. One figure for all
networks was tried, and would have refused a bulletin of 2 MB to 3,000 offices with 15 GB free, when its keys take 3. The inbox is not held back for
that room, or two full offices could never empty each other.

The status at first knew nothing of that room, and read `disk_full` only for a minute after a refusal (`room/room_for_keys_reads_full.py`).
