# First windows: long paths and crowds

**Decision.** A sender overdraws its first window on a long path. A crowded recipient has its relays drop first windows, and serves far senders
first. Short transfers to slow downlinks start early.

Figures are simulated, one run each, on seeds that we tuned on (8001 to 8008). `f3dbd32` has the switches. [figures-0.3.md](figures-0.3.md) has real runs.

## The problem

One number, 384 KiB, was wrong in both directions. Traces showed that a first contact stood idle for up to two round trips, since credit needs an
offer and an offer needs the challenge: 533 KB to a satellite link took 2.26 s against a floor of 0.91. And in a roll call 3,000 such windows, 1 GB, were
queued for headquarters' 1 Gbit/s, refused on arrival, and sent again: 3.6 times the floor.

## A crowd

| option | verdict |
| --- | --- |
| A first window sized to the number of senders | Rejected unbuilt. Headquarters has 23 KB for each of 3,000. Half of its mail would pay a round trip all day, for an event that is rare. A sender cannot tell a roll call from a lone message. |
| Spill first windows to disk | Not built. It alone would also save the senders' bytes. But control frames would wait behind 8 s of shares, and it puts shares on disk. |
| Relays drop by themselves when a link has a queue | Rejected unbuilt. A thin recipient's link often has one, and has room for what is in it. |
| **The recipient asks its relays to drop them** | Kept. It is the existing mute, with a body's first byte as its target, so no frame grew. |

| roll call of 200 KB, 3,000 offices | p99 over the floor |
| --- | --- |
| before | 3.60 |
| relays drop first windows for 2 s | 2.40 |
| for 5 s | 2.37 |
| 2 s, and far senders go ahead by 4 round trips, at most 2 s | 2.36 |
| **by 7 round trips, at most 5 s** | 2.07 |

After the first change the downlink was already full and nearly without waste. The last hundredth was satellite senders: three round trips made them the last
to ask, and they need 2 s to send. Our first head start was too small to move them past anyone.

Only transfers over 64 KiB are marked. Sparing urgent mail by name would have told relays its priority. The senders' uplinks still carry the dropped shares.

## A long path

We first meant to have the recipient advertise a larger window. It was not needed: it already grants credit on the first share that shows a need, so the
sender may simply run ahead of the news. The overdraft needs the recipient's rate, so on a first contact it begins with the challenge.

| p99 over the floor | before | with the overdraft |
| --- | --- | --- |
| bursts in one pair | 2.24 | 1.65 |
| the mission, 3,000 offices, second half of 15 minutes | 1.342 | 1.312 |
| outages, both offices up, 1,000 offices | 1.470 | 1.434 |
| long bursts, and field links | 1.553, 1.631 | the same |

## Whose turn

The real runs showed bulletins 2 to 4% slower than in 0.2. A transfer gave way for four times its sending time *on its path*, so an 8 Mbit/s recipient came after
all the fast ones, and then took 300 ms more. It needs only 8% of the uplink, and should start first. That took seed 9703 from 1.472 to 1.372 (0.2: 1.429). Transfers
of over a second keep the old rule, so that backlogs for many thin links cannot hold the front of the queue.

## Tried for long bursts and outages

| change | result | verdict |
| --- | --- | --- |
| Messages up to 512 KiB join a train, not 64 | Long bursts: p99 1.553 to 1.534, bytes 1.626 to 1.560, p50 2.24 to 2.62 | **Kept at 256 KiB** (1.535, 1.570, 2.46). The mission does not change. |
| Price bytes higher while messages wait behind | p99 1.528, bytes 1.610, and wider plans | The same gain for more frames. |
| Ask after a transfer by its lanes' own arrival times, not twice the slowest | Outages 1.434 to 1.427 | Too little for the risk of needless repairs on real TCP. The mission's 1.312 above had it on. |
| A starting office waits 1 s for a missing operator, not 2 | Outages 1.428 to 1.409 | Not kept. A slow link would key final ledgers on too few operators. |
| Ping three times as often | No change | |

A wrong guess: upkeep seemed to be 32 pings a message with unknown rates, and we built a limit for them. Turning the downlink's probes off changed nothing, and the uplink's were one a message.
