# Spacing the writes on a busy office's links

**Decision.** Past 32,000 frames a second, an office writes to each link at most every 30 ms or so, and asks its relays to do the
same. A calm office, and one whose paths are short, never waits.

## The problem

At ten times the load headquarters gets 120,000 frames a second over 600 links. Each left its relay in a packet of its own, and
drew an ACK. The machines that we could test on carried about 47,000 packets a second inward
([many-machines.md](many-machines.md)). [Threads](hub-threads.md) cure the cost of reading packets, and not their number.

[Batching at relays](write-batching.md) had been measured and left out, because two frames for one link almost never meet. That holds
for every link but a hub's: at this load each has 200 frames a second.

## The options

| option | verdict |
| --- | --- |
| The office reads less often. | It saves system calls, and no packets. |
| Nagle's algorithm. | It waits for a round trip, which is 10 to 160 ms here, at any load. Not built. |
| A relay spaces any link that is busy. | It cannot know whether the office can afford that. One pair at 556 a second has twice as many frames on each link, and a target of 39 ms. Not built. |
| Fewer links for a hub. | Its senders would need two-relay lanes. Not built. |
| **The office asks, from its own count of frames** (`1119ea5`). | Chosen. It knows its load and its distances, and a stolen office can slow only its own links. |

It lives in the state machines and not in the link loop, so that the simulator runs it. That paid at once: a test there shows that a held
share must be dropped when the policy tightens, and fails if it is not.

The wait is at most half the delay to the office's farthest site, so on one site it is nothing. The threshold had to be below what a
weak network can deliver, or an office would never count enough frames to ask.

## Measured

Without spacing is `11451ae`, or any later commit with `BUSY_RATE` out of reach. The real runs are `mission.py --seed 7602 --load 5
--links 10 --seconds 50` on 103 machines, with headquarters on 4 cores. The one with spacing is `a954b60`, and the other `f5b8d26`. Each is one run.

| | without | with |
| --- | --- | --- |
| real: messages to headquarters, p50 and p99 | 10.9 s, 44.8 s | **0.49 s, 7.5 s** |
| real: messages from it | 0.51 s, 2.6 s | **0.37 s, 1.3 s** |
| real: TCP segments a second into its machine, the API's included | 73,000 to 82,000 | 54,000 to 63,000 |
| simulated, headquarters' part at ten times the load: p50 and p99 | **90 ms, 432 ms** | 116 ms, 473 ms |
| simulated: uplink bytes a message byte | 1.66 | 1.65 |

The simulator has no cost for a packet, so it shows the price alone: 26 ms at the median and 41 at p99, for a busy hub's mail only. That is small
beside the whole network's p99 of a second, and the other side of the trade is a backlog. A hub on a real network card might not need it. We could not test one.

## Wrong guesses

- The first test had one sender, and found no saving. A busy sender already spaces its own writes, and its shares leave in bursts
  as receipts come. The saving is in frames from *different* senders, so the test now has ten.
- We expected spacing to carry ten times the load on those machines. It does not: their tunnels also have a limit in bytes, about 250 MB/s
  with nothing else to do, and headquarters needs about 230.
