# A blackout, a BBR upload and a short queue

**Decision.** TCP resends every second while the office is cut off. What gets through beside another flow is not taken for the link's rate. This follows [rate-controller](rate-controller.md), which had made the first two cases worse than 0.3.

All runs are `bench/real-links`, over real packets. Unless it says otherwise they were on a machine at a load of 130 to 300, where the wire itself can stall.

## A blackout

Keeping links through a blackout of 10 s saved 1 MB and cost 4 to 9 s: TCP resends after 8 s and then after 16, and a wide message needs nearly every link.

| option | outcome |
| --- | --- |
| Dial the stuck links again, as 0.3 did | 130 to 238 handshakes. |
| Stop sending sooner, so that fewer links are stuck | By our sum, 48 frames would still be lost, where a message can do without 28. Not built. |
| Cap TCP's pause on every socket | Behind a queue of seconds, 240 links would resend 1 Mbit/s without cause. Not built. |
| **Cap it at 1 s only on links that were given up in a cut** | Chosen. The cap makes Linux give a connection up after 15 s, so a user timeout goes with it. |

| three runs | seconds from its end until the file is read | links dialled again |
| --- | --- | --- |
| `0be0663` | 3.4, 2.5, 3.4 | 157, 130, 238 |
| `94fe446` | 1.9, 1.5, 1.6 | 7, 8, 7 |

It needs Linux 6.15, and does nothing for the far side of a proxy or for what relays send. The simulator does not model it.

## Beside a BBR upload

A trace of each round showed three faults.

1. BBR's queue is about one round trip, which passed for TCP's second flight and so read as no delay at all. Now such a pong counts as late as the last idle ping was.
2. BBR's queue grows while it gives way, which read as a full link. Three such rounds made the office's *share* its proven rate, from which it rose by 1% a round. Now rounds beside a long foreign queue, and growth under 240 ms, prove nothing.
3. An office that stalled read 20 handshakes at once, and took 5 Mbit/s for 288. A run of handshakes is now timed from the turn before.

| version | runs | 2 MB over plain TCP's time: median file, and the files over 1.2 |
| --- | --- | --- |
| `0be0663` | 3 | 1.01; 1.46 |
| `8293b9e`, [earlier](rate-controller.md#where-it-stands) | 3 | 1.34; seven of nine, up to 2.02. One more run had none. |
| The first cure, and allowing itself three times the rival's round trip | 1 | 0.95. **Dropped**: it took its own queue for the rival's, sent twice the link's rate and overflowed a queue of 1 s. |
| The first cure alone | 4 | 0.98; 1.34 |
| And rising quickly after a fall beside a rival | 4 | 0.87; 1.58, 1.62. **Dropped**: the rival was often out of sight by then. |
| All three | 6 | 0.96; 1.24, 1.40, 1.43 |
| The same, at `94fe446` | 3 | 0.93; none |

The misses that remain are runs in which BBR kept no queue while alone, so that nothing showed a rival until the office pushed. Beside Reno it takes 0.69 to 0.92.

## A queue of 50 ms, with Reno

| found | cure |
| --- | --- |
| One late round took a downlink from 8.6 to 1.7 Mbit/s, which handshakes had proven, though 6.9 had just been counted. | Arrivals count as proven unless a resend may have had a part in them. |
| The uplink fell at 70% of the link, at the same links in each file. We took it that connections which had lost twice need three flights. | Two round trips are excused on a link whose last pong waited for TCP. |
| A first rise of 25% lost 130 packets of a first download. | It is 12% after congested handshakes. |

We did not run the three apart.

| three runs of three files, over the link's own time | up | down |
| --- | --- | --- |
| `0be0663` | 2.09 to 3.87 | 2.53 to 4.83 |
| `94fe446` | median 1.70; **2.01** and **2.26** in one run | median 1.69; **2.02** once |

With BBR it is 1.30 to 1.61. Shares alone take 1.40 on the way up, and one frame is 48 ms of the queue's 50, so a pause of 2 ms in the office or the wire loses its tail. One lost tail costs up to 1.8 s, which is 0.7 of a download's own time.
Pacing inside a frame would cure that. The kernel's pacing adds up to half a round trip to every large frame, so we left it.

## On a machine with nothing else

Three runs of each on 32 cores, all eighteen at once, built without link-time optimisation.

| | target | `0be0663` | `e6e3fb1` |
| --- | --- | --- | --- |
| `blackout`: seconds until read; links dialled again | | 2.6 to 3.0; 130 to 146 | 1.3 to 1.7; 7 |
| `beside-upload`, BBR | 1.2 | 0.98 to 1.25, median 1.10 | 0.92 to 1.05, median 0.98 |
| `short-queue`, Reno, up | 1.9 | 2.10 to 5.77, median 2.51 | 1.65 to **2.04**, median 1.82; four of nine over |
| down, the first file | 1.9 | 2.95 to 3.08 | **2.01 to 2.06** |
| down, later files | 1.9 | 2.15 to 3.43 | 1.19 to 1.69 |

So load was not what kept Reno from its target. The first download after a start misses every time, probably since its rate is a guess that overshoots.
