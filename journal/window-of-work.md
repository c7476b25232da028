# A window of work

**Decision.** A recipient has one window for all unfinished work, freed when a delivery is durable, and as wide as what it took in during the last half second.
[The protocol](../docs/internals/protocol.md#the-window-of-work) has the rules, and why they cannot collapse. [Rates](grants-by-rate.md) still share out the link.

## The problem

Grants followed the link. A hub on one core that was offered twice its best read under two thirds of it, and senders took it for unreachable. It reported 0.15 s of delay with 10 s of work sent to it.
In a simulated trace, a hub that was 4 s behind never once said so.

## Options

| option | verdict |
| --- | --- |
| A fixed window of 96 MB, with whole transfers granted and repairs put off by 1 s | A prototype. It doubled the rate in overload, but left a p99 of 3.7 s at ten times the mission. By our sum that load has more than 96 MB on its way with no queue. |
| A window in place of the rates too | Not built. Round trips run from 20 ms to 2 s, and an urgent note on a thin link needs the others paced. |
| The age of the oldest unsynced delivery as the signal | Not built. A disk with slow commits and a high rate would close first windows all day. |
| **A window that follows the intake, with a least width** | Kept. The least width keeps calm offices and thin links clear of it. |

It replaces the members' limit on grants and its feedback, and the cut for a backlog of decoding. **The product is larger by about 200 lines, where it was meant to shrink.** The link's rules
for a crowd and the two guards on memory are still there. We did not try without them.

## What each step gains

Simulated: 100 senders offer 115 notes a second to a hub that takes 600 µs a frame, five times what it can take singly. The figures are from the 20th second on, with one seed.

| step | read a second | an urgent note's wait, s |
| --- | --- | --- |
| before | 128 | 3.9 to 4.5 |
| the window | 128 | 3.9 to 4.5 |
| and late pongs at a busy office close first windows | 120 | 0.7 to 2.7 |
| and they lower its least width | 125 | 0.65 to 0.77 |

Trains rescue the rate there in any case, since a simulated message costs nothing but its frames. With 1,000 senders and 40 µs a frame, the window alone took the last 4 s of 12 from 934 a second to 2,233.

Real processes, on a shared and very busy machine, with no link-time optimisation. Each is one run, of the first two steps. The hub has one core, and 300 senders write the mission's sizes.

| offered a second | before: read in each third of the run | after | peak MB, before and after |
| --- | --- | --- | --- |
| 800 | | 778, 781, 803 | 115 |
| 1,200 | 600, 852, 700 | 588, 985, 947 | 226, 237 |
| 2,500 | 584, 756, 599 | 790, 1,070, 1,144 | 232, 262 |

| p99 over the floor | before | after |
| --- | --- | --- |
| The mission, 300 offices, simulated | 1.848 | 1.848, and the same median |
| `hub-part`, 200 offices. The machine was full in the first run, so this shows no gain. | 3.66 | 2.77 |
| A roll call, 300 offices | 1.52 | 1.53 |

Three members that share a full link of 100 Mbit/s read 35, 52 and 16 a second before, and 34, 51 and 8 after. A longer run with all three steps held about 50, with the link full.

With three members short of processors, 200 senders offered 2,000 a second. All nodes shared ten full cores. **These show no gain, and may show a loss.** [Later runs](overload-memory.md) found none in the rate, and cured the one in memory.

| seed | read a second in the last third, before and after | unread when the run ended | peak MB |
| --- | --- | --- | --- |
| 16 | 1,743, 1,401 | 412, 321 | 274, 269 |
| 18 | 1,539, 1,746 | 5,289, 59 | 272, 286 |
| 19 | 1,880, 1,079 | 2,779, 116 | 256, 294 |

## What we got wrong

| guess | what happened | now |
| --- | --- | --- |
| The window sees every queue. | First windows that wait whole in the sockets are in no account. The first simulated runs did not change at all. | Pongs wait there too, so their median counts. |
| The downlink's estimate of its queue would serve for that. | It stayed under 0.2 s. It counts only while the uplink is quiet, and leaves out standing delay. | The raw lag, if it stands for 4 MiB of work. |
| Any late pong shows a queue. | Two tests of outages failed, one with a stall of 6.2 s after the relays were back. | A pong that others have overtaken, or that follows a silence, does not count. |

## What remains

- A crowd's first windows come before any word can stop them. They make the slow first third, and probably the peak of memory. An office that sends only urgent mail is held by its 64 KiB alone.
- 3,000 senders, five times the best rate, and `hub-part` and the roll call at full size were not measured. 1,500 offices used up the shared machine's threads.
- A file of 9 MB over 48 relays has taken over 60 s on a starved machine. We did not reproduce it. A pair's first such file took 3.3 and 5.3 s and later ones 1.2 to 1.5, with the bytes sent
  more than doubling each second. That points at the first guess of the link's rate. The 30 s that a wasteful plan waits for missing links is another suspect.
