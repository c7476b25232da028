# Fewer tuning values

**Decision.** Values that mean the same are one value, and those that follow from others are methods that say why. That took the protocol's tuning from 222 values to 139. The target was 116, half of the 232 of 0.3.

| | 0.3 | before | now | derived |
| --- | --- | --- | --- | --- |
| link manager | 85 | 68 | 30 | 5 |
| relays, gossip, twins and floods | 58 | 59 | 39 | 4 |
| conversations | 89 | 95 | 70 | 15 |
| constants in `crates/protocol`, outside tests | 56 | 85 | 100 | |

A value is a field of a tuning struct that is not itself one. The constants grew with the wire, the order module and the rate controller, and none was made from a tuning value. But about 15 values became a plain multiple of
another at the place where they are used, such as a quarter of the uplink for dials. Those are no longer knobs, and are still numbers that somebody chose.

## What changed in effect

No number changed for conversations or relays. In the link manager, merging moved these:

| value | from | to |
| --- | --- | --- |
| pause between dials of one slot, as a share of the time that it has been down | 12% | 25%, as between scouts |
| eagerness after a message found no plan, and urgency after a repair | 30 s and 12 s | 15 s |
| longest pause between scouts: offline, and of an operator with no link | 8 s and 20 s | 10 s and 16 s |
| wait before small mail goes on the first links; longest wait for linking | 1.5 s; 30 s | 2 s; 48 s |
| few links | 60 | 175% of a safe plan's lanes, which is 58 |
| ping of a declared link | 200 ms | 240 ms |

Before and after these, with [other changes](late-relays.md) between: `outages` 247 and 249 ms beyond the floor, `silent-tenth` 136 and 137, `partitions` 2,310 and 2,485.

## Switched off in turn

The workloads of [liveness-mechanisms](liveness-mechanisms.md), which tried sixteen others. One run each; the mean wait beyond the floor in ms. `partitions` is chaotic within about 10%.

| switched off | outages | partitions | tenth | verdict |
| --- | --- | --- | --- | --- |
| nothing | 249 | 2,485 | 137 | |
| The stages for an office that has lost most links, and the sign that they are coming back | 249, 250 | 2,465, 2,373 | | Deleted, and **put back**: after a power cut of every relay an office kept 432 links, not 240. |
| Pings for comparison before a pong is overdue | 252 | 2,405 | 138 | Deleted, and **put back** with the row above, unjustly perhaps: the seed that failed beside it had [another cause](late-relays.md#wrong-guesses). |
| Patience for dials that have been slow | 244 | 2,454 | | Kept. It is for thin links, which these workloads lack. |
| A moment for old connections to answer after a cut | 248 | 2,452 | | Kept. It saves 200 handshakes over real packets. |
| Timing the sites again after a start | 253 | 2,409 | 139 | Kept: 1.5%, for the second time. |
| Not taking a crash for silence | 249 | 2,485 | | Kept. It saves processor time, which was free in these runs. |

So nothing was deleted, and we had expected half of these to go. A workload that does not reach a mechanism says nothing about it: the tests, which were each written for a fault, were the better switchboard.

## What stands in the way

The 70 values of conversations are mostly one for each limit that the explorer shrinks, for stock, and for mailboxes. Halving those means dropping a feature, or tying together numbers that have no reason to move together.
