# A rejection's text goes back as mail

**Problem.** In 0.6 the text was a field of the ack. So it passed single relays, it used up the room of acks and receipts, and word that it had been heard rode on offers of a queue that had just left the offer. Six bugs came of that.

| option | why not, or why |
| --- | --- |
| Acks say `rejected` at once, and the text follows | The sender would show a rejection with no reason, and would have to change its history later. |
| The text is dropped once its parcel is in the outbox | Parcels are lost: a mailbox drops them, and they expire. The cursor is the one safe place. |
| Offers imply what has been heard | An empty outbox makes no offer, and a header that comes late knows nothing of later starts. |
| **A parcel with the texts, and one back with what was heard** | Both state only facts that stay true. Parcels already go by either route, through members and past a full inbox. |

Only the last was built. Until the answer comes, acks call the message uncollected, so the sender needs no new state. It takes a text only for mail that it knows to be delivered, so order and the check for a thief's mail stay with acks and receipts.

## The key at a mailbox

A sender that names a mailbox has an X-Wing key in its profile. One that names none has no such key, and may still never be on with its recipient.

- That key in every profile would add 1.2 KB for each office to the roster.
- In every header it would add as much to each parcel.
- A secret of 32 bytes in the header, kept only in memory, would make a rejection in a later shift wait for an inquiry.

So that secret is stored, in a new kind of record.

## Cost

- A batch of rejections costs two short messages, where it cost a few bytes of an ack. Both are in the audit.
- `rejected` needs a safe plan in the other direction. Until there is one, the message reads `delivered`.
- A recipient keeps a text on its disk until the answer comes.
