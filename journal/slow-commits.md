# Slow commits and the window of work

**Decision.** Late pongs narrow only the part of [the window](window-of-work.md) that still needs the processor. With commits of a second, a simulated member then reads 26 MB/s of 27, where it fell to 4 or 5. [At scale](scale-0.8.md#in-the-dark-the-window-of-work-binds) the window did not collapse, but bound at much quicker commits than this page expects.

A second change, the *smaller charge*, counted a delivery that waits for its commit as one frame with its body. It is commit 31932d18, and was taken out again: it gains 1 to 3 MB/s more, but [doubles urgent mail's wait](#what-it-costs) before a slow store, and triples the memory in use there.

## The problem

[At scale](scale-0.8.md#after-the-cut), members with commits of 0.2 to 1 s read 84 MB/s of 109, and later 52 to 76, with processors to spare. The guess was that the window of 64 MiB was too narrow.

**That guess explains a queue, and no collapse.** A simulated member with commits of a second still read about 25 MB/s of 27, since waiting mail gathers in trains and costs less work.

The collapse needs a second event. When pongs are over 0.4 s late, the office takes its processor for full, and gives up its least width until no sender waits.
The window is then only what was taken in half a second. Work that stays for a time T gives a rate of width / T, and so a next width of 0.5 s / T times the last.
For T over half a second it shrinks at each round, towards 4 MiB. Senders then always wait, so the least width never returns. **Two seconds of late relays cut the rate to a fifth, for good.**

That run recorded no windows, so we do not know that this is what happened in it. It fits the two levels, and members' machines lost up to half their time to the host.

## The roofline

A member with `memory_mb` at 256 has 123 MiB for receiving. By Little's law its rate is what may wait, over the commit's time T.

| what binds | may wait | bodies in that | MB/s at T = 1 s: computed | simulated |
| --- | --- | --- | --- | --- |
| the window, with messages one by one at about 400 KB of work | 62 MiB | 15 MB | 15 | |
| the window, with trains at about 270 KB a message | 62 MiB | 23 MB | 23 | 25 |
| the narrowed window | 4 MiB, and one grant | over 1.5 MB | over 1.5 | 4 to 5 |
| **memory: a quarter may wait for the disk** | 31 MiB | 32 MB | **32** | 35 |

Each bound is passed by what was granted before it was reached. So the window binds, at commits of about a second. With the smaller charge memory would, and four members would keep up with 109 MB/s until commits take about 1.3 s.

## What each change gains

One member has a quarter of headquarters' mail: 280 messages a second of the mission's sizes, 27 MB/s, from 25 busy offices and 150 quiet ones, over 120 relays. Its processor is free.
"Late" holds every frame at every relay for 0.4 s, from the third second to the fifth. Figures are MB/s read in the last 12 s of 24, on three seeds that served for no choice.

| commits | before | narrowing only the processor's part | the smaller charge | both |
| --- | --- | --- | --- | --- |
| 0.6 s, late | 27, **19**, 27 | 27, 27, 27 | 27, 27, 27 | 27, 27, 27 |
| 1 s | 26, 26, 25 | the same | 27, 27, 27 | 27, 27, 27 |
| a busy office's median wait then, s | 2.3 | 2.3 | 0.7 | 0.7 |
| 1 s, late | 26, **5.0, 4.3** | 26, 26, 26 | 27, 27, 27 | 27, 27, 27 |
| 2 s, late | **2.9**, 16, **2.8** | 15, 16, 15 | **11, 12, 11** | 18, 17, 18 |

Where the first column is not bold, the late pongs did not narrow the window, or not for long. So the first change ends the collapse, and the second raises the limit.
The second alone only moves the collapse to slower commits.

Four members, with 500 senders, commits of 1 s and the same late relays, on a fourth seed:

| | read in the last 12 s of 20, MB/s of 107 | unread | the most memory for receiving in samples a second apart, MiB |
| --- | --- | --- | --- |
| before | 40 | 11,491 | 63 |
| both | 110 | 890, about what is on its way | 48 |

`slow_commits.rs` has a quarter of one member's size. With commits of a second it reads 82% of its offer, and over 95% with the smaller charge, whose test went with it.

    SEEDS=101,102,103 cargo test -p splitmesh-lab --test sim sweep_of_slow_commits -- --ignored --nocapture

## What it costs

The first change showed no cost. **The smaller charge lengthens the queue before a store that is short of throughput,** and urgent mail waits in that queue. The rate is the same. These are single runs.

| an urgent note's median wait in overload, s | before | both | deliveries not counted at all |
| --- | --- | --- | --- |
| commits of 1 s, and 47 MB/s offered | 0.46, in a collapse | 0.84 | 0.85 |
| a store of 10 MB/s | 2.7 | 3.8 | 3.8 |
| a store of 20 MB/s, and 1 GiB of memory | 1.2 | 2.7 | 5.7 |
| the most memory for receiving then, MiB of 563 | 38 | 131 | 171 |

Leaving deliveries out would have deleted code, and read as much. It lost because only memory would bound that queue.
A width that follows the measured time of a commit was not built: it is a new mechanism, and a queue at the store would widen it.

Real members also share their links between shares and copies, which [a long queue once starved](members-overload.md#shares-starved-the-copies). The simulator's log has no such link, so that was not tried.

## What remains

- **Late relays fill the window too.** With [the round trips of that run](scale-0.8.md#late-relays-pass-for-losses) four times over, and commits of 20 ms, a member read 24 MB/s of 27 before and 22 after, in one run each. Granted shares hold their part while they are late.
- **Uneven service was not reproduced in full.** Slow commits alone left busy and quiet senders waiting alike. With those relays it was 5 s and 2 s. Turns go by sender, so the backlog should fall on the busiest. That is unchanged.
- A narrowed window could still shrink if shares take over half a second longer than their path explains. No run showed it.
