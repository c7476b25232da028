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

**Test.** `tests/bugs/known/spare_gives_way.py`, `channel_limit_hides_loss.py`, and
`outbox::a_recipient_that_does_not_collect_keeps_its_spares_and_fills_only_its_own_part` in the node's API tests.

**Cost.** Availability. Sends to an office that leaves 10 GiB, 250,000 messages or 100 channels uncollected are refused, and four such offices fill the outbox.

**What is left.** Spares still give way when mail that is already accepted has no disk for its key, and their loss is then reported
(`tests/bugs/known/spare_gives_way_to_queued_mail.py`). Keeping them there was tried: `full_sender_wedges.py` then delivered 2 of 8, and the rest would have failed at
their deadline. Setting each key's room aside at acceptance would end most of this, but an office without a link could then queue under a third as much.
