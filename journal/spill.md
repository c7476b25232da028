# Spill, or Reserve

**Decision.** Arriving mail that does not fit in memory goes to a scratch file. The other design, which sets memory aside for one transfer and evicts for it, is `fcf3e19`.

All figures are simulated, one run each.

## The problem

[Credit](credit.md) overcommitted memory and kept it safe with a banker's rule, three exceptions and four rules of eviction. Credit went to a sender, and eviction picked a
transfer, so the two could disagree for ever. Two senders of 8 MiB stopped all mail for 600 s. An urgent 8 MiB behind a bulk one caused 35 evictions. A hub on 50 Mbit/s that
crashed for 5 s had read 5,413 of 6,440 messages two minutes after the last was sent.

## The two designs

Both use the same [grants](grants-by-rate.md), and differ only in memory.

| design | admission | under pressure |
| --- | --- | --- |
| Spill | With space for its peak, in memory and on disk together | The sender that holds most is written out. |
| Reserve | On its first shares, in what the oldest transfer's peak leaves | The youngest sender's transfers are dropped. |

| case | before | Reserve | Spill |
| --- | --- | --- | --- |
| hub that restarts, p99 over the floor, seeds 1 and 2 | infinite (seed 1) | 1.62, 1.62 | 1.63, 1.52 |
| its mix at twice its link: MB resent, and p99 | 17, infinite | 7.2, 69 s | 0, 67 s |
| at five times | 37, infinite | 4.6, 161 s | 0, 160 s |
| roll call of 1,000 into 333 Mbit/s: p99 over the floor, and MB resent | 2.01, 172 | 3.31, 75 | 1.87, 0 |
| seeds with a breach, of the 300 in `explore --wide --only 13,14,15 --seeds 4000..5600` | | 44 | 2 |

So the grants alone cure the collapse, where the downlink binds before memory does. Spill wins where memory binds: under many slow senders, and in a crowd's first windows. Reserve's breaches
were mostly resent bytes, up to 13 times the mail. It had one pass and no tuning, and evicts by sender. A better one might halve that, but it must resend what Spill keeps.

## How it stays small

- **Spilling is a job.** The office hands out a job that holds the scratch disk and the blocks, so no driver needed a new task. Blocks sit behind a lock, and a later decode reads them wherever they are by then.
  That removed a "being written" state from every stripe.
- **Shares are spilled, and not only decoded stripes.** On 240 links, 8 MiB is two stripes and 2 MB is one. Half of such a message has decoded nothing.
- **Dropping is erasing.** Each write has its own key, in memory. The file has no name, and exists only while it holds something.
- **Decoding takes memory in turn**, since reading back needs it. One job may be of any size, so no budget is too small to make progress.

## What we got wrong

| guess | what happened | now |
| --- | --- | --- |
| Space can be set aside when a sender asks. | Rejected on paper: 3,000 waiting senders would hold it all. | When it is first granted, or its first share comes. |
| A first window is harmless when space is short. | A refused transfer was sent four times over in a second, and its sender was muted. | A refusal closes the window. |

## Not built

- **Going on after the recipient restarts.** A transfer survives a sleep of either office, and not a restart of its recipient. Storing the tagged frames at a clean stop, and feeding them in again at the start, would bind them to their sharing for free.
- **A sender's memory.** It makes one message's shares whole. On a plan of five times the message, that passes its budget.
- With only 12 to 24 MiB of scratch, idle transfers give way and are resent, and a fast sender can wait for slow ones' space.
