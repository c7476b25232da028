# How an office's work is split over its members

[group.md](group.md) has the log itself, and [members-load.md](members-load.md) the measurements.

## The problem

A fifth of all mail goes to headquarters. As one process it capped the network at 8 million messages an hour, stopped when its machine
did, and lost accepted mail with its disk. What filled it was frames: at ten times the load its 1,540 messages a second are 165,000 of them
([hub-threads.md](hub-threads.md)), while one store had taken 2,700 a second from one pair. So frames had to be split, and storage only
had to be safe.

## Who gets a peer's frames

| option | verdict |
| --- | --- |
| One member serves, and the others stand by. | Safe, and no faster. Not built. |
| Peers address an office and a member, as first planned. | Each of 3,000 senders must learn the deal, first contact needs a redirect, and a failover costs each sender a timeout before it even looks for the new owner. Not built. |
| **Relays route by sender.** Each member's `Hello` carries a mask of 64 shards. | A relay already knows who sent each frame. Peers learn nothing, and a failover is one frame to each relay. Chosen. |

A jammer can hand a frame to the wrong member, which drops it. That is no more than dropping it.

## What peers see of a failover

The incarnation had to outlive it, or ids would change and mail under way would be marked as a possible repeat. But the new owner has none
of the session's memory: no offer, no credit, no stock. The protocol already had a handshake that discards exactly those, for a new
incarnation. So a *term* went into the high half of the control frames' count, and a peer treats a higher term as it treats a new
incarnation. Marks need no exception, since they compare incarnations. The replay window shuts the old term out, since its counts are
2^32 behind. No field was added between offices.

Stock nearly slipped through. Its frames name an incarnation and a column, and a new owner would have begun at column 0 again. A jammer
could then replay the old owner's stock under the new one's columns. That leaks nothing, and makes the next message fail its digest.
Columns now begin at the term too.

## Fencing

Every command of a conversation carries the number of the deal that it was issued under, and the log ignores it if the shard has moved
since. The trap is the other half: an office is told only *how many* of its commands are durable, and an ignored `Key` must never count,
or shares would leave under a ledger that nobody stored. So a member hears of changes, then of its new hand, and only then of the count.
By then the conversation is gone.

Being in the log's view and holding shards are two things. In the first sketch they were one, and a member that returned would have taken a
third of the conversations before it had a single link. Now it asks for them once it has a safe plan, and gives them up if it loses that.

## Where bodies lie

The plan was two copies of each body. That needs a protocol to make a third when a member dies, reads through another member, and backups
that gather from several. **Every member stores everything** instead: the store's code is unchanged, any member serves any read, a backup is
also a snapshot, and erasing is the log's own doing. The price is that disk and inbound bytes do not shrink as members are added. The
two-copy designs were not built, so this choice rests on the profile and on what the full copy measured, and not on a comparison.

No body may be in the log, so content goes beside it, as a parcel. Three ways to make a parcel safe were considered:

| option | verdict |
| --- | --- |
| In memory on a majority, and confirm once a majority has applied it. | One write fewer. After a power cut, a logged entry can have no content anywhere, and all members must agree to void it while none can get past it. No simple rule for that was found. |
| Straight into each member's file of bodies. | An envelope is only final once the command is applied, and space would need rows before the log had ordered them. |
| **A spool, synced on a majority before the entry is logged.** | Each byte is written twice. A logged entry always has its content somewhere. Chosen. |

The spool must forget within seconds, or erased mail would wait there for a member that is down. A member that returns therefore applies
the entries *hollow*: it stores every row, with its content marked absent, and then fetches only what is still there. Most of what it
missed has been collected by then. The same fetch heals a damaged body from another member, which a plain office can do only for its inbox.

## What made replicas differ

All found by reading, before any test:

- A full disk refused a message inside `apply`. The proposer now decides, and the entry says so.
- Idempotency keys expired when each store got round to pruning. A lookup now judges by the log's clock, whatever has been deleted.
- A recipient's next number lived in memory, since a restart began a new incarnation. Members store it.
- Which streams were forgotten depended on how many a process had seen since its start.

## What one member does for all

Claims on the inbox and the staff page's index live in memory. The owner of shard 0, the *keeper*, has them, and the others pass those
requests on. At first leases ended with the keeper, as they do at a restart, and the next keeper marked all that was in the inbox. The
independent check objected before it had run: that gives a live worker's mail to a second one, which R15 forbids. Running each claim
inside the log would have put a search of the inbox on every member's store thread. So the keeper decides, and notes each lease in the log before
it answers. An empty poll costs nothing, and a note from a deposed keeper is refused.

A plain office runs none of this. One voter would have cost it 20 wake-ups a second and a second sync for each commit.
