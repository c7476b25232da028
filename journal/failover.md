# Where a failover's time goes

**Finding.** The failover takes 0.07 s when the leader is killed and 1.2 s when it falls silent. The seconds beyond that are survivors that cannot carry the load.

## The problem

With three members at three quarters of their best rate, accepts waited 2.8 to 6.5 s after the leader died, and p99 grew by 5 to 20 s ([figures-0.4.md](figures-0.4.md)). We suspected the election, and the new owner's scan of its store.

## Taking it apart

`8b6c42d` without link-time optimisation, on one quiet machine of 32 EPYC cores, with data in memory. Each member had a network namespace and a client of its own. There were 300 offices and 120 relays, `hub-part` for 24 s, and **one run of each**.
All mail was read, with no breach. Waits are for mail due in the 10 s after the death.

| members | each one's link | mail, MB/s | the leader | out of the view, s | longest to `accepted`, s | p99 grew by, s |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | not capped | 33 | killed | 0.1 | 0.07 | 0.0 |
| 3 | not capped | 28 | silent | 1.2 | 1.24 | 1.0 |
| 3 | 37.5 MB/s | 17 | killed | 0.1 | 0.70 | 0.4 |
| 3 | 37.5 MB/s | 28 | killed | 0.1 | **2.09** | **1.7** |
| 3 | 37.5 MB/s | 28 | silent | 1.2 | **2.17** | **3.5** |
| 4 | 37.5 MB/s | 36 | killed | 0.1 | **1.36** | 1.3 |

The view changes as fast with full links as without. In the third row, sends due in the first 6 s waited at most 0.24 s, and the longest wait came later. In the fourth, they waited up to 2 s from the first second to the last.

Each of three members took in 0.88 bytes for a byte of mail, as predicted. Each of two took in 1.32, since the same bytes come through fewer links. So the capped links can carry 43 MB/s with three, and 28 with two: **two thirds, where the target asks for three quarters.**
The runs at 28 MB/s are at that limit, so their queue never drained. With four members each took in 0.65, and the three that were left 0.88, which is three quarters. So where links bind and the best rate is near their roofline, three members cannot meet the target, and four are on the edge.

On separate machines with 3,000 offices, the new view came 0.19 s after a kill at 1,600 a second, and accepts then waited up to 17 s. At 1,400 a second they waited up to 8.7 s, and p99 grew by 11.5 s.
There the two that were left read 57 to 87 MB/s, where three had read about 135. That is under two thirds, and we did not find what takes the rest.

Accepting with one copy while a member is away would lift that limit, and lose confirmed mail at the next lost disk. It was not built. Finding a silent leader sooner than 1 s was not tried, since a stall of half a second must not depose one.

## Loading only the shards gained

A new owner decrypted every live row, on the thread that applies the log, and did so again for each shard that a strained member passed on. The index of queues is blinded, so only a row can say whose it is.
It now reads one row of each queue, and the rest only if that peer is gained. Thread time in a development build, for 3,000 peers, one run:

| unsettled messages | all 64 shards, as before | 11, as when one of three dies | 1 |
| --- | --- | --- | --- |
| 3,000 | 22 ms | 11 ms | 11 ms |
| 120,000 | 398 ms | 109 ms | 18 ms |

So it matters with a backlog, and was not the seconds that were measured without one. The records of conversations are still read whole, since their number follows the roster.
