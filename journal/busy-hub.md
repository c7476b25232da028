# A busy hub's state machine

**Decision.** The link threads check the tags of arriving shares. Control lanes are drawn at random, with no cache. The state machine stays one thread.

## The roofline

Headquarters' part of ten times the mission is 1,540 messages a second, three quarters of them inward, and about 110 frames each. 0.2 ms a message is therefore 1.8 µs a frame.
What the thread cannot avoid is one copy of each byte (150 KB a message, about 15 µs), a few look-ups for each frame (about 0.5 µs, so 55 µs), the tags of what it sends (18 µs),
and a plan and some control frames (about 30 µs). That is about 0.12 ms.

## Where the time went

µs for each message, from `perf` on the simulator, counting only samples inside headquarters' `Office`: `variants.py hub-part --seed 501 --load 10 --links 10 --seconds 8`, on a busy machine.
The simulator's other 3,600 nodes keep the caches cold, and it advances the office for every packet. Its total still agrees with the 0.4 ms that real processes had shown.

| | `2091198` | with grants, and drawn lanes |
| --- | --- | --- |
| all | 442 | 386 |
| tags, in and out | 77 | 73 |
| the manifest's hash | 10 | 10 |
| planning | 33 | 28 |
| first contacts: X25519 and standing links | 30 | 31 |
| picking control lanes | 8 | about 2 |
| copying | 21 | 18 |

The rest is flat: no function has over 20. Our guess had been that lanes and grants led, as they do in a collapse. In a calm hub they are 2%.

## What each change gains

| change | µs a message | how it is known |
| --- | --- | --- |
| Tags and the manifest's hash of arriving shares, on the link threads | about 65 | On real processes tags fell to 18, which are those that it sends. The link threads take the work, so all CPU is the same. |
| Drawn lanes | about 6 when calm | The table. The walk over 600 relays is now only a fallback, so the cache and its tuning value went. |
| Whether the office is in its roster, worked out once for each update | about 9 | It was asked in every turn. From the profile; not timed afterwards. |
| Planning: no look-up for a live link, no branch for each slot, owners counted once an operator | up to 12 | The same. |

The link threads share a cache of keys. A check names the key that it used, and the office believes it only if that key is the one in force, so a revocation cannot be outrun.

## Result

**Both targets are missed, and one run in three collapsed.** `measure.py hub-part --drain-s 15`, with 3,000 offices and 600 relays as real processes on one 32-core AMD EPYC virtual machine, built with
thin link-time optimisation. The two commits ran on different machines of that kind.

| seeds 601, 602, 603 | `0be0663` | `b10265c` | target |
| --- | --- | --- | --- |
| read within 55 s, of about 61,500 | 42,366, all, 53,477 | **23,728**, all, all | all |
| p50, s | 28.1, 14.6, 8.2 | never, 2.8, 3.4 | |
| p99 over the floor | never, 185, never | never, 44, 34 | 3 |
| the state machine, ms for each message offered, its start included | 0.66, 0.68, 0.58 | 0.54, 0.45, 0.47 | 0.2 |
| CPU of all nodes, ms a message | 18.0, 17.9, 17.3 | 19.3, 14.9, 15.1 | |
| peak memory of headquarters, MB | 495, 492, 426 | 600, 453, 461 | 512 |

At 15 ms a message the nodes alone need 23 of the 32 cores, and the lab and the kernel more, so headquarters competes for its processor. No promise was broken. In the run that collapsed, 18,880 messages were still
`sending`, and 1.37 bytes had left for each byte offered. Whether those waited in queues or were thrown away was not found out. The simulator does not show it: with a fast hub its p99 is 1.35 times the floor,
and with 9 or 14 µs a frame all mail is read, with under 2% more bytes. An early version of grants had collapsed on all three seeds, to 7,288, 10,709 and 10,887.

## What is left

On real processes at 417 messages a second, on a busy machine, the thread took 0.49 ms a message: 62 µs sleeping and waking, 50 in `malloc` (a buffer for each frame sent, freed on another
thread), 32 copying, 31 planning, and the rest flat.

| idea | outcome |
| --- | --- |
| Start turns a millisecond apart while writes are spaced | 0.341 and 0.348 ms against 0.309 and 0.340, on a machine that was too busy to tell. Left out. It should gain most on a quiet one. |
| Tag outgoing shares in the split job | A tag now covers the transfer's offset and token, which are not known then. |
| Deal conversations over threads | Not built. Grants, memory, the uplink's queue and the count of durable writes belong to all peers. |

## Probes

2,993 absent offices cost a 100 Mbit/s uplink 1,444 kbit/s over five minutes, and a faster one more, since probes had a share of the uplink. They now have at most 128 kbit/s. That alone would have
made each wait minutes for its four tries, and so for its mailbox. So a stranger that must queue gets one wide ask. The first version then took over a minute to find a returning office, because all the
absent ones had their 8-lane probe in the same round. They now start at random places in that cycle.

## One pair

A median of 10 ms with no more CPU was not reached, and nothing was built for it. The [gap between trains](beside-nats.md#cpu) trades one for the other: 11 ms for 10.8 ms of CPU, or 16 for 6.1. CPU is
relays waking for frames, so only fewer trains save it, and a message waits half a gap on average. Keying in the commit that accepts would save about 3 ms of the 6 that are needed.

## Twenty senders at twice their limit

`beside_nats.py --case fan-in --runs 1` at `b10265c` held 4,830 a second, against 2,726 for NATS syncing every write: 1.77 times, where 2 is asked. Offered twice that, it read 3,348, which is 0.69 of its best, where
0.9 is asked. NATS read 0.62 of its own.

Nothing was built for this either. The 21 offices share a disk, and senders that accept at twice the rate take it from the keys and the inbox. Slowing `accepted` to the rate of delivery would mend the figure. But a sender
cannot tell that case from a thin link or an absent recipient, where accepting at full speed is the point of an outbox.
