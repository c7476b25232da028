# The most memory that one message may take

## The problem

On the thinnest safe fleet a message of 8 MiB becomes about 300 MiB of shares, and its recipient must hold them to decode it. So version 0.1.0 granted up to
320 MiB to whoever asked. A stolen office need only claim to have few links. In `tests/hostile/stolen_sender.rs` an office with a budget of 40 MiB held 71 MB when
the thief stopped sending. The recipient cannot check the claim: a sender signs its own card, and picks its own lanes.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Lower the limit for everyone. | A network of 48 relays could no longer carry a large message at all. |
| Spool shares to disk. | It moves the attack to the disk, and adds a second path to the store. |
| Decode a stripe of each share at a time, and have the sender repeat them all for each stripe. | It works with 0.1.0, but sends up to 13 times 320 MiB. |
| Make a large request wait some minutes. | A thief can wait too. |
| Go by the recipient's own budget and own links. | Chosen (`e1338a6`). A thief controls neither. |

## What it costs

A ledger is final, so a message keyed above the ceiling can never be made smaller. A sender therefore asks first, and leaves the message unkeyed
until it is granted or its links improve. That costs a round trip, and only above 24 MiB.

A sender of 0.1.0 does not ask first, and the wire has no word for "too large". If its message merely waited, it would hold up the whole conversation until its
deadline. So the recipient passes over it after 10 minutes. Its sender then fails it as `superseded`, and logs that its outbox was rolled back, which is untrue.
The recipient's `too_large` gives the real cause. The test keys such a message by lowering the recipient's budget, not with a binary of 0.1.0.

So some honest mail that 0.1.0 delivered now waits or fails: messages that need over 30 MiB, from a sender with few links to a small office with many.

A thief that asks while the recipient is itself short of links still gets what an honest sender would need then, and keeps that right until the recipient restarts.

## Two bugs in the first version

- **The right ended at each delivery.** That cost a thief nothing, since it need not deliver. But a hub keys several messages on one grant, and if the relays came back
  meanwhile, the second failed as `superseded`. A second reader found it, and `crowds.rs` holds it.
- **Later messages overtook the one that was passed over**, before its sender had heard of that. After a wipe of the recipient it would have been offered again, and shown late.
  They now wait for an offer that no longer wants it. The same rule covers the closed runs of a sender on 0.1.0.
