# An explorer that reaches the limits

**Decision.** Wide seeds shrink the limits and draw overloads. A limit counts as reached if lifting it changes the run. Pauses are bounded by what
is keyed on the two links of each waiting message.

## The problem

100,000 ordinary seeds had passed every promise but one mark, and aimed tests then found a deadlock, repeated mail and a table that stops mail for good. The seeds sent nothing
over 400 KB, used two channels of a table of 1,024, and allowed 40 minutes to settle.

## How to know that a limit was reached

| option | for | against | |
| --- | --- | --- | --- |
| A counter at each limit in the product, as FoundationDB's probes | Exact, and free at run time | A line of product code for each, in code that was being rewritten. A counter can fire where the limit changes nothing. | not built |
| Infer it from warnings and tables | No product code | Most limits leave no trace, and each needs its own rule | not built |
| **Run the seed again with that limit lifted, and compare** | One line for each limit. It shows that the limit *mattered*. | A second run. A limit that is only announced to a peer could change the run without being reached. | built |

Only one seed in five runs twice, for one of its limits, so the cost is about 15%. The first values for three limits were never reached, and were lowered.

## How to bound a pause

| bound | why not, or why |
| --- | --- |
| A fixed time with no delivery anywhere | 8 MiB takes over 2 minutes on 1 Mbit/s, and a stall beside other mail goes unseen. |
| The time that all pending mail needs | Under overload that is many minutes, so it bounds nothing. It serves for the drain. |
| Bytes that arrive | A thrashing recipient is sent bytes all the time. |
| **Twice the time of the keyed mail on the message's two links, since either last delivered** | It needs no model of the scheduler, since any order of service meets it. A message that is stuck beside others is found once they end. |

Urgent mail is also judged alone, so that a bulk transfer in its way is no excuse.

## What it finds on 0be0663

With only a way to pass the tuning added to that code, 114 of seeds 0 to 479 fail. With `--lift cursors_kept`, 35 of 1,600 do, and 32 of those are among the 300 overloads.

| known fault | seen as | seeds |
| --- | --- | --- |
| A full table of cursors lets a mailbox repeat mail | delivered twice to one disk | 75, 459, 940 |
| The same after a restart, with no mailbox | the same | 80, 262, 608 |
| The stall, or a transfer that is never sent again | no mail moved for 6 to 10 minutes | 1133, 1262, 1325 |
| An urgent message and a bulk one evict each other | no urgent mail moved for 269 s; `stranded` | 63; 61, 542 |
| Memory past its budget | up to 49 MiB of 40 | 77, 430, 1341 |
| Resent bytes | 2.1 times the first waves | 1359 |
| An honest office is muted | | 198, 1047 |
| A flood on a thin link | over the isolation bound | 744 |

These are matched by their symptoms, and were not traced one by one. It also found three that were not known, all at a full table of cursors: a `redelivered` on mail that
was never shown, which was most of the 114; `superseded` with no cause; and mail that stops while a sender has more queues than the table holds.

It does not draw a stale roster, which has [its own scenario](../docs/internals/simulator.md), or a jammer that replays into a quiet link. The thief who ignores credit was added later. The office that stopped at its free
disk lay in the node, outside the simulator of that time, and [ageing](ageing.md) found it.

## The excuse for mailbox marks

Any mail for an office with a mailbox could be marked for ever after that office had once had another store. The first narrower rule was that it must have left before its
sender met a start after the rollback. Two of 500 mailbox seeds failed that, 1943 and 5303. In both the sender had met the new start while that still awaited its epoch, and
so had not been told which store it has. That mark is needed. The rule now asks that the sender knew the store as well.

Wide seeds then showed what the old excuse had hidden. While a sender's roster lacks the recipient's new epoch, the store in its contact goes back and forth, and mail that
left after it had met the new store is marked. The mark is needless and harmless, and counts as a breach.

## Bounds that were changed

| change | why |
| --- | --- |
| A sender may pass its memory budget by what one message costs beyond 2.3 times its size | **Weaker, since the product is.** A message that is keyed while relays are away can cost five times its size, and its shares must exist whole. |
| An overload leaves `superseded` to the checker | A wiped office that restarts before it has an epoch may truly get it. Every other failure is still a breach. |
| The shrunken `parcel_life` and `queues_per_sealed_receipt` were raised | Parcels expired between two shifts, and receipts needed more shifts than the seeds allow. Mail was moving in both. |
| The shrunken `sender_quota` was lowered | 95,000 seeds never reached it. |

## 100,000 seeds

Each run had new seeds, and took about 20 core-hours. The goal of no breach is **not met**. No seed exposed a share, altered, repeated or reordered mail.

| breach | e74221c, from 8000000 | 71e6f14, from 9100000 | an example on 71e6f14 |
| --- | --- | --- | --- |
| A healthy pair waits past its bound. In the nine that were traced, a thief floods a link of 400 kbit/s; eight send whole messages. | 324 | 304 | 9100274 |
| Overload: resent bytes | 113 | 70 | 9104189 |
| Overload: a pause | 52 | 47 | 9107149, 9101741 |
| Overload: the drain | 21 | 19 | 9103742 |
| Overload: memory | 21 | 19 | 9101709 |
| Overload: `stranded` without cause | 7 | 1 | 9171791 |
| An honest office is muted | 12 | 2 | 9171359, 9193587 |
| A needless `redelivered` | 15 | 3 | 9113066 |
| Not settled in time | 8 | 2 | 9102978, 9119915 |
| [`collected`, though never read](watermarks.md), after both disks went back | 0 | 1 | 9134406, fixed in `1f4d14c` |
| `superseded` in an overload, which is no longer a breach | 3 | | |
| all | 576 | 468 | |

On 71e6f14 every limit was reached. Of the 157 overloads that failed, 22 had the default tuning, which a third of them keep. Of eleven that were tried on e74221c, eight passed with the limits of the scratch file lifted.
