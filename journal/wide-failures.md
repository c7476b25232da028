# What the failing wide seeds were

**Decision.** Each kind of failure was traced to a mechanism, and the mechanism changed. No bound was moved for it. The goal of no breach is still **not met**.

All figures are simulated. "Of the 468" means the seeds that failed among [100,000](wide-explorer.md#100000-seeds), run again. We tuned on those, so they flatter; the last section has new ones.

## Honest mutes: 3 of 3 fixed

All three, 8006153, 9171359 and 9193587, were the count of transfers with no token. A transfer that was dropped, at a full inbox for instance, began again with each later share, and counted each
time. A token was also forgotten after two minutes, so that a paused sender's shares passed for blind.

| step | what happened |
| --- | --- |
| Delete that count, and prove by bytes alone | The mutes went, and three tests failed. A thief on 8 Mbit/s had 4 s, and one that was never muted kept its office's other mail on a thin link. |
| **Count each transfer once. Give a token with the challenge, and let any token count as one.** | Kept. Only what leaves on a card is blind, so the allowance fell from 24 transfers and up to 4 MiB to 6 and 448 KiB. |

What an ack promised is now excused for three tokens, however long those take.

## A thief on 400 kbit/s: 304 to about 90

The simulator's downlink is one queue, and a flood at `f` times the link that is stopped after `t` seconds leaves it busy for `f·t`. The thieves send 1.6, 2.4 and 5.2 times the link, and the bound allows 15 to 30 s.

| what must arrive before anyone can act | `t` | at 5.2 times |
| --- | --- | --- |
| Proof by bytes | 9 s | 47 s |
| Proof by transfers | about 5 s | 26 s |
| 32 KiB, which proves nothing | 0.8 s | 4 s |
| The same, behind one honest first window that left on the card | 8.5 s | 44 s, or 20 s at 2.4 times |

So the office has the relays drop *all* shares that bear no token, which blames nobody. The relays could already drop a kind of body.

| rule | of the 304, still failing | thin field links, p99 over the floor |
| --- | --- | --- |
| No shedding | 263 | 1.465 |
| 8 s, then 64 s and 512 s | 119 | |
| 10 minutes at once | 84 | 1.628 |
| 8 s, and 10 minutes once one name has sent more than an honest office can | 89 | 1.545 |
| **The same, and only if several transfers bury the link** | 93 | 1.465 |

The field links are one seed of 600 offices. One large first message was the usual cause, and a frame on each of 240 links then slowed it.

**The floor.** The last row of the first table cannot be met by any rule at the recipient: the flood is not seen until it has queued. On real fleets it is worse. A thief with a fast uplink can put one frame on each of 240 links before
anything arrives, which is 7.5 MiB, or 160 s. No relay can tell that from an honest message of the same size. So shedding ends a flood of small blind transfers, and a thief who bears a token or sends one large transfer is
stopped only by proof.

| option | why not |
| --- | --- |
| A thin office clears its card's list of operators, so that senders ask first | It would cure the last row with no new format. It adds a round trip to each first message on the links whose round trips are longest. Argued, not built. |
| Relays pace each source at its part of the downlink | On 240 links that is one frame in 160 s for each. The first frame must pass, or honest mail waits as long. Argued, not built. |

About a third of what still fails has no long queue. Those that we traced have an undeclared rate that is wrong, or a repair that waits for a lag that has gone.

## A crowd's first windows

In 8026077, 28 senders each assumed 700 KB of a 2 Mbit/s link that was guessed at 6.7. Each frame now says what a first window may be: a second of the *proven* rate, divided by the senders that are active or were just challenged.
The nth so gets an nth, and 30 take about 4 s. The mission did not move: p99 1.408 and p50 2.245, before and after.

## Short disks: 70 seeds of resent bytes to 17, and 47 pauses to 4

These counts are for all the changes together. Four of the pauses became slow drains.

| cause | now |
| --- | --- |
| A share that began a later stripe was dropped while its sender held over its quota, which one urgent 8 MiB does. Its stripe then lacked a share, so all later ones were dropped too, and mail was sent up to 12 times. | What stripes take beyond their peak comes from a second pool. |
| Senders at 1 Mbit/s held all space for 100 s, while one that needed 0.1 s waited. | A transfer that is twice as quick as all holders passes, from the second pool. Each must be twice as quick as the last, so few do. |
| A transfer that was paced at 13 kbit/s has 20 s between shares, passed for idle, and was evicted. | It is idle only once its grant is due. |
| One that was paced at 2 kbit/s stayed so for two minutes after the downlink came free, since a rate was reviewed only while its grant lasted (9107149). | Each demand has it reviewed. |

Of eight of the 17 that we looked at, seven have relays whose queues are about a twentieth of the real ones. Grants overcommit by a quarter and do not heed loss, so those overflow at 1 Gbit/s. The 18 drains that still fail need more half-received mail at once than
the seed gives space for: in 9107438, 57 MB on a disk of 53. That bound [now allows for the space](wide-explorer.md).

## The sender's memory: 19 of 19 fixed

A plan on half the relays costs five times its message, and shares are made whole. Making them a stripe at a time would not do: the key alone is 28 MB, and is drawn and stored whole. So while links are missing, such a plan waits up
to 30 s. A fleet that stays narrow still passes the budget.

The outside check also saw one recipient get nothing for 31 s while its sender moved 260 MB to others. In the line for memory, a peer that was served and at once wanted more kept its place, and all normal mail went ahead of all bulk mail.
Both are fixed. We found them by reading, and did not reproduce that run.

## The count of control frames

A field of its own for the term was built, and dropped when the count got 38 bits instead. That lasts a century, and leaves a serial as small as it was.

## New seeds

On `90969d8`, 24 of 21,240 new seeds fail, which is 113 in 100,000 where there were 468. The [bounds on overloads](wide-explorer.md) were also changed meanwhile, in both directions.

| breach | seeds | examples |
| --- | --- | --- |
| A healthy pair waits past its bound | 19 | 7502760, 7623298 |
| Overload: resent bytes | 4 | 7601359, 7623230 |
| Overload: `stranded` without cause | 1 | 7625006 |

No honest office was muted, and none passed its memory. Only 7625006 was traced, and is fixed: urgent mail that waited for space sent shares on its own window, and their refusal counted as a stall.

## A hub that restarts

In `workloads/hub-restart`, the median wait of the hub's mail is 190 ms before the crash. By when the mail was sent, in steps of 5 s from the restart, it is then as below. Three new simulated seeds; not measured on real processes.

| from | 0 s | 5 s | 10 s | 15 s | 20 s |
| --- | --- | --- | --- | --- | --- |
| best and worst seed, ms | 1,298 to 1,699 | 588 to 792 | 552 to 737 | 333 to 392 | 164 to 184 |

So it is as before from 20 s after the restart, with nothing to spare, and that is 25 s after the crash. The p99 over the floor is 1.50, 1.72 and 1.62.
