# Mail that arrived despite its cancel stayed lost after a snapshot

**Found by.** The project's own documents. A script repeated it on real processes.

**How it showed.** A snapshot rolled the recipient back, and later mail of the channel came from the mailbox first. The earlier message read
`lost_by_recipient`, though its sender had a copy.

**Cause.** The later parcel passes over the withdrawn message, and is refused by a store that knows that it has gone back. After a snapshot it did not
know.

**Fix.** The relays now [tell it](known-14-mailbox-replays-after-rollback.md). It opens none of the old parcels, and the sender sends both messages
again, in order.

**Test.** `tests/bugs/rollbacks/cancelled_mail_stays_lost.py`.

**Cost.** None of its own. After a rollback that the relays miss, the message is still reported lost.
