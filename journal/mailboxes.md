# Mailboxes

## The problem

Relays store nothing, so two offices that are never online together exchanged nothing. In the `office-hours` workload (300 offices, half of the field offices
in two shifts), 144 to 191 of about 12,300 messages were never read. The fix must keep all five promises through a third office that may lose, reorder,
replay and lie, and must cost direct mail nothing.

The hard part is not the storing. The direct route rests on a live challenge: a recipient delivers only under the offer of the sender's living incarnation,
and marks rest on which incarnation held an offer. None of that exists when the two are never on together.

## Options

Only the last was built. The others were set aside on paper, for the reasons given.

| option | why not, or why |
| --- | --- |
| The mailbox takes over the message, and the sender forgets it | The mailbox is then trusted for promise 1. A lost disk loses accepted mail. |
| A transport of its own: put, list and fetch | A second scheme of credit, repair, ledgers and fairness, and a second thing for members to replicate. |
| The mailbox keeps the shares, and plays the sender's part | It holds `z + k` shares in the clear, or the sender's ledger must cover the recipient's links of tomorrow. |
| Control frames through the mailbox | Each challenge and answer takes a day, and both offices restart in between, which voids the session. |
| A sequence of its own for sealed mail | Two orders to merge whenever mail changes route. |
| **Parcels are ordinary messages, and both routes move the same cursor** | Chosen. A repeat is a position that the cursor has passed, whichever way it came. The sender's row stays `Pending` throughout, so the direct route can finish any message at any time. |

The store gained three commands: `Deposit`, `Recall` and `TakeParcel`.

## Decisions within it

**The predecessor is the last message that is still owed,** not the last that was sent. A parcel then also says that all between was withdrawn, and
order never waits for a tombstone. Tombstones serve only to get the recipient's word, so they can be urgent, and overtake what they withdraw.

**The recipient buffers nothing.** A parcel that does not extend the chain is dropped, and the receipt says so. An honest mailbox is first in, first out, so a buffer
would help only against a cheat, who can as well drop the parcel. The price is a day for each such loss.

**A receipt never shows what the living recipient holds.** An ack lets the sender stop owing a position. If an old receipt did too, a recipient that had
since lost its disk would be told to skip it. So receipts change the row, and leave the direct route's view alone.

**A parcel's cursor moves after all that it causes.** Putting it through the inbox first would write each body twice, and need every reader to hide it.
Moving the cursor first would lose one parcel in a power cut, and with it the rest of that day's chain. Between members it does move first, since
the two conversations have different owners, and an office of several members is always on and soon meets the sender.

**Proof of order is a list of the sender's earlier incarnations:** up to 128 in a queue's first parcel, and 8 in the rest. The start's number would be one
word, but numbers repeat after a disk snapshot, and a mailbox could then deliver the two branches in the wrong order.

**Refusal reuses "lost".** The quota is known only inside the store, after the conversation has moved its cursor. The store writes the parcel off, as it
does a damaged message that was discarded, and the sender hears so in the next ack. A note back from the mailbox would have cost a message for each parcel.

**Held mail is not also sent directly** while the recipient says that it is fetching. The commonest case is an always-on sender and a recipient that has just
come on, and both would otherwise fill its downlink with the same bytes.

**X-Wing from RustCrypto,** though aws-lc-rs has ML-KEM. Its safe interface neither derives a key from a seed nor takes the caller's randomness. The first
lets the key follow from the identity, with nothing more to back up, and the second lets a seed replay. The `x-wing` crate is young and unaudited. The secret
that the two offices agree by X25519 goes into the key as well, so a flaw in it would fall back to that. The public key costs every node 1.3 KB for each
office with a mailbox, or 2 MB for 1,500. Fetching it from the mailbox on demand would spare that, and needs a request that the sender can trust.

**Parcels hide in the outbox.** Lists leave them out, and the audit keeps them, since each has a ledger.

## What went wrong

| guess | what happened | found by |
| --- | --- | --- |
| Sealing to the whole epoch is safe | A store claims an epoch whenever a peer names an incarnation that it does not know, and one peer did so at every start. Each day voided all held mail, for ever. A stolen office could have done it on purpose. Mail is now sealed to half of the epoch's id, which such a claim keeps. | Seed 58499 at `c2df5f2`, by the rule that mail must settle with the two offices apart. It did not recur in the next 10,000 seeds, whose timing had moved. |
| Only overdue mail needs a tombstone | Delivered mail that the recipient had lost, and that could not be sealed again, stayed `delivered` until the two met. | Seeds 244103 and 281903 at `f2dce6c` |
| A receipt is good if it is from the store that the sender last wrote to | A restored sender remembers an old store. A replayed receipt from that one failed a message which its successor had delivered. The roster must now name the store too. | Seed 1040759 at `43a22da` |
| The epoch can stand in for vouching | Mail that had gone directly to a folder since copied back failed with no `maybe_delivered`, where the direct route gives one. A docket now names the incarnation that held the last offer, and the receipt vouches for it or not. | Seed 2049431, soon after `b407a7e` |
| One back-off for a mailbox that refuses | A quota full of ordinary mail held up urgent mail for minutes. Each priority now has its own. | The test of quotas |
| Receipts are small | Each is an urgent message of 4 KiB, 18 KB on the link, and an inquiry could draw one twice a second. They are now paced. | Reading the code as a stolen sender |
| A forgotten cursor is harmless, as on the direct route | There an old queue needs an offer. Here it needs only a replay. A full table now takes only queues that are provably recent, and keeps those that have only skipped. | Reading `make_room` |
| A sender should wait before it inquires | With the 8 s that it takes to find a recipient away, short turns never inquired. | The outside check, with turns of 7 to 10 s |
| A copied-back folder shows only collected or failed mail again | It can also show mail that its sender lost with its own disk, after later mail. The checker excuses that only for sealed mail and such a folder. | Seeds 33191 and 46463 at `c2df5f2` |

## What is still weak

- A withdrawal reaches the recipient only if the sender is online to seal it. Mail whose deadline passes while the sender is off is delivered late. The
  recipient could skip it by the clock, but that would be a word that the sender's store has not yet made true.
- A sender learns that a mailbox is full by sending to it. Those tries are held to 32 kbit/s.
- Nobody is warned of a mailbox that cheats. Its senders only seal again.
- Finding a recipient away takes 8 s at each start, though the sender knew it yesterday.

## Ten thousand more seeds

`explore --seeds 3000000..3120000 --only-mailboxes` at `7a8999f` gave two breaches.

- Seed 3039839: a receipt settled an overdue message as collected while an earlier queue of its stream was still pending. Had the recipient then lost its disk,
  the earlier mail could have come after it. Overdue mail now waits its turn, as it does on the direct route.
- Seed 3119435: a cancelled message arrived before its tombstone. The recipient's folder then went back, the tombstone came, and the sender reported the message
  as lost where it might have sent it again. The report is true, and nothing can recall a tombstone that a mailbox holds. This is not fixed, and the checker
  still counts it.
