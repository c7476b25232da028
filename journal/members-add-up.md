# Members that add up, and the wait when one fails

All runs were on 10 cores of a machine of 32 that others kept busy, with data in memory and no link-time optimisation. **Each figure is one run.** Unless a row says otherwise,
12 to 64 field offices exchanged mail of the mission's sizes with headquarters, three quarters of it inbound. No run breached a promise.

| measure | before | now | target |
| --- | --- | --- | --- |
| Longest wait to `accepted` when the leader falls silent, at 60% of the survivors' best | 1.29 s | 0.92 s | |
| The same at 70% | | 0.92 and 0.98 s | 1 s |
| The leader is killed, at 60% | | 0.13 s | 1 s |
| The leader's zone goes dark, of three 20 ms apart, on nearly full processors | 1.53 s | 1.16 to 1.38 s | |
| The same, offered a third more than the processors carry | 6.4 s (before the repeats' change only) | 1.8 s | |
| Two of three over three, with the members' links at 300 and 240 Mbit/s | 0.60, 0.58 | 0.61, 0.57 | 0.6 |
| Six over three, at 160 Mbit/s: with three copies, and with `tolerate 1` | | 1.0, 2.1 | 1.8 |
| p50 to `accepted` in three zones: three members, and six | 101, 105 ms | 61, 64 ms | 45 |

## Silence

A silent member was given 1 s, so no failover could end within one. Giving all 0.6 s would depose members whose machines are merely busy. So a member gets 0.6 s only if it has answered every pulse within its tick for 10 s.
It is then treated as one that refuses connections. A pause of half a second still deposes nobody.

Pulses go every 0.2 s, so it is found after 0.6 to 0.8 s. Between zones the election and the send's second try add a dozen hops, and that misses the target. So does a member that had just stalled.

## A repeated batch

One request in the overloaded run took 5 s, and all others under 2 s. The first guess was the writer's patience, which is also 5 s. It was a batch of 32 that had been sent just before the zone went dark. The answer to a repeat looked up each
message in turn: a question to its owner, a wait for the majority, and a read of its envelope. They are now looked up together, and no envelope is read. The same seed then had no such wait.

## Rounds

A round of the log began when the last was committed, and a follower had one request under way. Between zones, a proposal so waited for two round trips that were not its own. Rounds now overlap, by the least round trip that pulses have lately taken.
Members under 5 ms apart still run one at a time, for [the reason found before](voters.md).

| three members, 150 a second | p50 to `accepted` | a member's CPU time in 6 s |
| --- | --- | --- |
| one round at a time | 101 ms | 2.7 s |
| a round each 3 ms | 61 ms | (another workload) |
| **each 5 ms** | 61 ms | 4.1 s |

That cost follows the rounds and not the mail: about 0.2 of a core. The figure for six members above is with 3 ms.

Five distant voters now all announce what they have synced. A follower's word counts only if it gave it in the entry's own term, and the majority must hold the leader and the hearer, so [the two holes](hops.md) stay closed.
1,500 seeds of the group's simulator with distance passed.

**45 ms is out of this design's reach.** The copy takes 20 ms, and the log 20 in the leader's zone and 30 elsewhere. So two thirds of sends take 50 at least, and the lab's delays and clients add about 10.

| not built | floor | price |
| --- | --- | --- |
| The holder sends its receipt to the leader, which completes the entry | 40 ms | The log would have to understand manifests, and keep half-made entries. |
| Clients prefer the leader's zone | 40 ms | That zone takes all sends. |

## Two of three

Where the members' links bind, two carry what their links allow, before as now. So the third that was seen on separate machines did not show here, and its cause is still not proven. Two likely ones are gone:

- **One connection to a holder.** A full link is shared by the connection, and shares have hundreds. Puts now take up to eight, each only once the earlier have 0.5 MiB under way.
- **An idle line.** While the only other holder was late, jobs waited for a timer of 0.25 s, and not for its answer. This was found by reading, and its gain is not measured.

With all traffic in one queue of 1,200 Mbit/s (`tc tbf` on loopback), two members were offered about 2,780 messages in 12 s, with two seeds:

| | never read | p50 to `accepted` | longest |
| --- | --- | --- | --- |
| before | 515, 639 | 0.92, 0.65 s | 2.6, 2.0 s |
| now | 125, 98 | 0.35, 0.53 s | 3.0, 3.6 s |

Less was read *during* those runs, about 110 a second against 175. The readers' few connections shared that queue, and they read the rest afterwards. On a link that carries only copies, two members read about 3% less than before, in both of two seeds.
So the evidence is mixed, and separate machines must decide. A member's reads from another still share one connection.

## Six

Six members keep three copies, so each message crosses twice as often, over twice as many links. They carried 320 a second where three carried 310, and 650 with `tolerate 1`, which still outlives a zone. If shares use the same links, three copies
allow about 1.45. The default stays, since it bears a second loss. Where processors bind, nothing was measured: relays and field offices fill 10 cores first.

## A zone's loss

At 700 a second, six members lost the leader's zone for 7 s, and one returned empty. The median wait was back within 4 s, the return hardly showed, and all was read. In another run the empty member served 2.3 s after its start.
With one member's syncs at 200 ms as well, accepts went on in every second, in two runs under a light load. The stall of 50 s that was once reported did not show.

**A day's keys still take minutes to copy.** Their index is built in random order. Python's SQLite, without our checksums, took 17 s of CPU for 4 million, 12 s with a cache of 64 MB, and 5 s if the index was made afterwards. That sort needs temporary files of the index's size,
outside the data folder, and was not built. A day at the target has about 34 million.

## Beside NATS

`beside_nats.py --case members` is new, and its search was not run. In single trials of 6 s on the disk, both systems kept up with 500 and 1,200 a second, and both nearly filled the cores.

| at 1,200 a second | p99 | CPU of the three | of senders and middle |
| --- | --- | --- | --- |
| splitmesh | 791 ms | 14 s | 37 s |
| NATS 2.15, syncing always | 228 ms | 26 s | 15 s |

## Questions for more machines

[Later runs](zone-outage-at-scale.md) answer these.

- Do two of three carry 0.6 there, and do the further connections help or harm?
- Does `measure.py zone-outage` hold? With 100 offices on 10 cores, its hub's part had no stall over 2.4 s, and a p99 of 3.4 times the floor.
- What do six and twelve carry, each on processors of its own?
