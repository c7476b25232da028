# Late is not dead

**Decision.** A relay that was given up and then speaks late stays out of new plans, and one link of its operator is pinged ever more rarely. Lateness that many operators share makes the detector wait longer.
Pings on account of late mail have a budget. [docs/internals/links.md](../docs/internals/links.md#liveness) has the rules.

## The problem

In [the roll call](roll-call.md) each operator's relays shared one machine, and two of those fell seconds behind. The simulator showed the same once nodes shared processors, and showed that it needed no mail to go on:

1. A late link was given up, and its late pong made it live again.
2. Each loss had its operator's other links pinged. Twenty losses of one operator and one of another had every link pinged.
3. A repair made the silent links urgent, so each was dialled again, on the machine that was full.

A calm network of 600 offices sends 3,200 pings in 5 s. This one sent over 100,000, with 4,000 handshakes, for ever.

## Versions

`roll-call`, 600 offices, simulated with shared processors, one seed. In "slow operators" two operators' machines take twice as long a frame. In "slow offices" the offices' machines are the ones that fill.
Counts are for the 5 s that begin 25 s after the call. Flow control is that of `8293b9e` in all three rows.

| version | slow operators: pings, handshakes | unread of 3,817 | slow offices: pings 15 s after, p99 of all mail |
| --- | --- | --- | --- |
| before | 105,000, 4,700 | 72 | 27,000, 12.8 s |
| Budget, patience that grows, and probation for each link | 11,000, 2,500 | 6 | 15,000, 8.5 s |
| And: no handshake for 10 s while most links are live; no search for two operators' losses | 7,500, 1,300 | 8 | not run |

At `94fe446`, with the changes to asking and repair too, the slow operators' run has a p99 of 13.7 s for all mail and a median of 0.4 s (3.6 before), and 6 messages are still unread 30 s after the end.
We did not run the three parts of the second row apart. With five slow operators and 300 offices, pings of each late link still kept two machines full, so probation became one ping for each operator.

## Wrong guesses

| guess | what showed it wrong |
| --- | --- |
| Never giving up a late relay would do. | With no convictions, pings stay at their calm rate. But the late operators stay in every plan, each message is repaired two to four times, and their machines never drain. Leaving plans is what sheds their load. |
| Any seven late relays should lengthen the wait for all. | One slow operator then hides every other failure, and keeps itself in plans. Now over a third of the operators must be late. |
| A late link should be unusable, as a silent one is. | Dropped on paper: the reserve covers one operator, so mail that was keyed on two late ones would be stranded. |
| Late links can always be spared while they are under half. | On 14 relays, an office on a thin link put four on probation for its own queue. Its report lacked them, so a message to it waited 11 s. The rest must now allow a safe plan, and a repair can call a late link back. |
| A pong that a cut held up is evidence of lateness. | An office that came back from a cut then waited 2.6 s longer before it replaced its stuck links. `outages` went from 218 to 249 ms beyond the floor, and its p99 from 2.3 to 4.4 s. We first blamed the slower handshakes. Such pongs are now ignored, which gave 221 ms. But that seed is close to an edge, as the next table shows. |

## What it costs

The workloads of [liveness-mechanisms](liveness-mechanisms.md), one run each: the mean wait beyond the floor in ms, and the messages over 1 s beyond it.

| | cut | tenth | outages | partitions |
| --- | --- | --- | --- | --- |
| before | 116 (11) | 137 (16) | 218 (121) | 2,289 (737) |
| `94fe446` | 116 (11) | 141 (16) | **244** (122) | **2,631** (754) |

Changes to asking and repair lie between the two. On two more seeds `outages` gave 220 and 223, against 218 and 220; on the first, one hub came back from its cut 2.5 s later. `partitions` is 15% slower, for 6% fewer bytes,
and we did not find out why. The simulator lacks [the cap on TCP's pause](shared-links.md#a-blackout), which should help just there.

## What remains

With five of twelve operators and the offices' own machines all too slow, the first search of every link still costs 150 pings an office, before any late pong has come. Searches came again each 10 s, and were two thirds of all pings.
They now stop while relays prove late, which we did not measure by itself.
One jammer could put off new handshakes to its operator's silent links, [until that took several late ones](bugs/known-36-jammer-puts-off-new-links.md).
