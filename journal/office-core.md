# The office's core, rebuilt

## The problem

At `8fc8050` 57 signatures took one `&mut Shared` with 20 public fields, nine files imported each other in a circle, and five mechanisms
guarded one pool of memory. Each had been added for a measured fault, and each later fault was met with one more. An outside review then
found faults that no further special case could fix: one order for all of a pair's mail, a backlog that had to fit in memory, and marks on
nearly all night mail.

We wrote the core again and did not reshape it. Channels change the unit of order, paging changes what a sender knows of its own backlog,
and trains change the unit of transfer. Together that is every data structure in it. The link manager, whose faults were elsewhere, was
moved and reworked apart ([links](links.md)).

## What went

| mechanism | what made it needless |
| --- | --- |
| Allowance, grants in three pools, crowding, eviction by holder, the memory ceiling | One scheme of [credit](credit.md), and decoding by stripe. |
| The sender's three pools, and grounding a flight that hogs | Shares are a cache that can be shed and made again. |
| Striking a message that is too large from the offer after 10 minutes | No message is too large for a recipient. |
| Office-wide lateness, a peer's lag, the receipt time, a measured downlink | One estimate for a peer, which only wide asks can raise. |
| The uptime disguised as a run, runs heard of, the last 8 runs in every offer | [Epochs](epochs.md). |
| Closing runs at the recipient | Only a delivery moves a stream's latest queue. The sender withdraws what it cannot prove later, and that is skipped like any cancel. |
| Opaque records, and a simulator that faked numbering and idempotency | Typed commands and one `apply`. |
| A map of every queued message, and a set of every deadline | Ranges of positions. The store finds deadlines by index. |
| A cancel that went through the office and then waited for a flush | A cancel is a store command, so its answer is what happened. |

## Choices

**A conversation emits events.** We had planned memory as leases with a destructor. What we built is simpler: after each call the office
asks the conversation what it holds and wants, and books the difference. Nothing can leak, since nothing is handed out.

**No page of descriptors.** The first design paged message descriptors and then loaded bodies. A load that takes a byte limit, and says how
large the first message that did not fit is, does both. A million queued messages now take 10 MB, against 186.

**Positions, not predecessors.** The design suggested that each message name its predecessor in its channel. We gave each queue its own
dense positions. With one sequence for all channels, 100,000 bulk messages between delivered urgent ones make 100,000 ranges in the cursor.
We also thought of putting the channel's hash in the top bits of the id. That needs no new field, but shows relays which messages go together.
A new queue starts at its first message's number, so a position is never above the number, and default mail never has to state one.

**Acks state facts.** An ack used to give a cursor and the exceptions, and where the exceptions did not fit it claimed less. That is why a
sender heard of 513 of 5,000 collections. It now lists ranges that are collected, uncollected or skipped, and says nothing of the rest.

## What we got wrong

The simulator's explorer and scenarios found all of these within half an hour of the first compile.

- An empty message counted for nothing against a load's limit, so one load read a whole queue of a million: 350 to 565 MB.
- A message whose shares exceeded the free memory was loaded, left on disk again for want of memory, and loaded again, for ever.
- Transfers behind one that had shed its shares held the memory that it needed to make them again.
- A sender that asks names the incarnation it last made an offer to, but may offer to a newer one before the answer comes. The greeting names both.
- A recipient that had forgotten its oldest skips reported collected mail as skipped. The sender now knows better, if it saw the delivery.
- The stall's clock ran while no plan would have worked either, so mail could be stranded in the second that its relays came back.

## What it cannot do

After a crash of the recipient, the first window that a sender keys before it notices is still marked. No scheme that delivers without a
round trip can avoid that: the dead incarnation held an open offer, and a crash looks like a snapshot. A flag in the share header that closes
the offer after ten idle minutes would spare mail written hours later. We left it out, since it costs those messages two more trips.
