# How the lab delays a frame

**Decision.** The sender stamps its bytes with the time at which they leave its uplink, and writes them at once. The
receiver holds them until they are due. It does not wake for bytes from far away if it is about to wake anyway.

## The problem

The lab runs 3,600 nodes on one machine, and wake-ups are most of their CPU ([links.md](links.md)). A plain delay line
doubles them: one to take the bytes, and one to let them go. A lab that saturates its machine measures itself.

## Options

Holding bytes at the sender was not built. Bytes in flight would die or freeze with a sender that is killed or paused,
and the receiver would still need a timer for its downlink. The kernel's `netem` needs root, and the lab should not.

Holding at the receiver lets it be lazy. Bytes on a path of 20 ms or more cannot be due for 20 ms, and their stamp says when
they left, so reading them late loses nothing. Those sockets are in a second `epoll` set, which a busy node looks at only
when it wakes for something else. Both kinds of path are in the tree, so `frames --delay-ms` compares them. These ran at
the same time, at `289a8ee`, with 100 frames a second through each relay:

| | relay, µs | its wake-ups | offices, µs | their wake-ups |
| --- | --- | --- | --- | --- |
| plain TCP | 68.9 | 0.95 | 35.2 | 0.37 |
| `--no-shaping`: stamps, counts and cuts only | 72.9 | 0.96 | 36.2 | 0.37 |
| 10 ms a hop, so read at once | 104.3 | 1.84 | 62.4 | 1.15 |
| 40 ms a hop, so read lazily | 77.2 | 1.10 | 40.3 | 0.65 |

So a far path costs 13% more than plain TCP, and a near one 60% more. Even `--no-shaping` adds 5% to a frame, which the
lab's CPU figures include. On 300 offices and 600 relays, a message cost 25.6 ms shaped and 19.3 ms unshaped.

Stamps need one clock. Between machines the receiver reads at once and counts from then, which errs on the slow side.

## Accuracy

Timers fire on a grid of 500 µs, late and never early. A lone frame of 400 bytes over two hops needs 20.44 ms on 10 ms hops
and 80.44 ms on 40 ms hops. Of 416 each, the fastest took 20.66 and 80.70 ms, the median 21.26 and 81.27, and the 99th
percentile 21.71 and 81.65, the three nodes' own work included.

## What it leaves out

There is no loss, no slow start, and no charge for TCP's acknowledgements. After a cut heals, bytes flow one delay later,
where real TCP would wait for its retransmission timer. All of these flatter the result, so they need runs on real networks.

## Fewer wake-ups

In the mission the shaper still cost about 8 ms a message. Three things were wrong. Paths of 5 to 19 ms, which carry all of headquarters' near mail, were read at once. Each wake-up
for bytes that were only held ran a whole turn of the node. And one frame from far away began a nap of 20 ms, which on a quiet relay was a third wake-up.

Now there is a set for paths from 4 ms, each set naps for its own least delay and only while bytes come often, and the shaper sleeps on by itself until it has something to tell.
Both ran [at the same time](cold-code.md#method), on seed 704. The new one also had the quieter API, whose threads are left out here.

| | old | new |
| --- | --- | --- |
| relays: ms a message, and wake-ups | 16.3, 230 | 14.1, 193 |
| field offices' loops | 11.7, 78 | 10.7, 71 |
| p50 and p99, ms | 185.5, 1,374 | 186.5, 1,378 |

That is 3.3 ms of the 8, and **no gain of the product's**. To time 0.7 under the same shaper, copy `crates/lab/src/shaper.rs` and `crates/lab/src/shaper/` into its checkout.

Most of what is left is the wake-up that tells a quiet relay when a frame will be due. A ticker for the whole machine could ring instead, but it would be one thread in every frame's path.
Senders could set their receivers' timers, but that needs a descriptor for each relay in each process, and a lock that a killed node may hold. Neither was built.
