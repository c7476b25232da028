# A busy hub

**Decision.** The state machine stays one thread, and touches no share's bytes. A busy hub takes its turns 10 ms apart. A commit takes all that waits. Senders gather
short trains while their recipient answers late.

Unless it says otherwise, a figure is from `measure.py hub-part --seed 701 --seconds 24`: 3,000 offices and 600 relays as real processes on a 32-core AMD EPYC (family 25) virtual
machine, built without link-time optimisation, one run each.

## Result

**The state machine's time is halved, and still misses 0.2 ms by a sixth. The wait is met in most runs, and a hub that once falls far behind can still collapse.**

| | read in 32 s, of about 36,500 | p99 over the floor (target 3) | the state machine, ms a message (target 0.2) |
| --- | --- | --- | --- |
| `0be0663`, all folders in memory, seeds 9101 to 9103 | **27,986**, all, all | **never**, 1.44, 1.69 | 0.67, 0.48, 0.47 |
| `0d001a3`, the same on another machine, seeds 9201 to 9203 | all, all, all | **30**, 1.40, 1.42 | 0.33, 0.23, 0.23 |
| `0d001a3`, headquarters on that machine's disk, seed 9203 | all | 1.41 | 0.23 |
| `b8c3a43`, headquarters on the first machine's disk, seeds 9101 to 9103 | **20,096, 20,283, 25,786** | **never** | 0.50, 0.51, 0.53 |
| `b8c3a43`, all folders on that disk, seed 9103 | **20,074** | **never** | 0.48 |

The bad run in each of the first two rows was its machine's first. What set off the last two rows was not found: the machine, its disk and the commit all differ from the third. Those runs sent 1.9 to 2.2 bytes a byte in place of 1.67, so
senders were repairing. Grants follow the declared downlink when the processor binds, which may be what keeps it going. The simulator shows none of it, even with a hub at 4 µs a frame that pauses for 1.2 s.

## The roofline

Headquarters' part of ten times the mission is 1,540 messages a second, three quarters of them inward, and about 110 frames each. 0.2 ms a message is 1.8 µs a frame.

| what the state machine cannot hand to another thread | µs a message |
| --- | --- |
| Each frame: its link's and its transfer's counts, at 0.3 µs with warm caches | 33 |
| About ten steps of a conversation that is cold, at 4 µs | 40 |
| A plan and its check, for the quarter that leave, at 60 µs | 15 |
| Three control frames sealed, and their lanes | 10 |
| all | about 100, or 0.9 a frame |

These are estimates from profiles. Copies, tags, decoding, allocations for each frame and wake-ups are all avoidable, and were over half of the thread.

## What was wrong with the case

The first guess was that the other nodes fill the processors. They take 22 to 25 of the 32, and 6 to 8 were idle in every run, the collapsed ones too. **The shared disk was the larger part.**
3,001 offices need about 550 MB/s of synced writes from it, and a machine's first run gets 220 to 270, probably because the host backs each block when it is first written.

| | read of 36,483 | p50, p99 in ms | over the floor | written, MB/s |
| --- | --- | --- | --- | --- |
| `114b85d`, the machine's first run | 11,994 | never | | |
| the same, its second, with 4 cores set aside for headquarters | all | 1,508, 5,379 | 20 | |
| with shares off the thread (`4c50662`), first run | 10,698 | never | | 265 |
| the same, all folders in memory | all | 131, 435 | **1.65** | 0 |
| the same on the disk again, with narrower plans | all | 337, 1,286 | 4.9 | 607 |

Real offices do not share a disk, so `--others-in /dev/shm` is the fairer case: headquarters has the disk, and the others memory.

**First contact** is a small part. Mail to headquarters has a p99 of 448 ms in the first 6 s and 349 in the last. Mail from it has 1,141 and 438. We did not trace that: a first
message waits for a challenge, and a twentieth of the offices are on satellites.

## The state machine

The profile was flat and full of cache misses: copying arriving shares 15%, finding their transfers 10%, opening control frames 8%, `malloc` 10%, planning 7 to 10%, sealing shares 6%.

| change | what it takes off the thread |
| --- | --- |
| Link threads parse each share and copy it into a block that the machine keeps | A copy, an allocation and two parses. Shares under 256 bytes are still packed. |
| Link threads copy and tag the shares that leave | The same outward. A frame that must queue is sealed first, or it would keep its whole transfer in memory. |
| Each batch is sorted by sender | A conversation is fetched once a turn, and not once a frame. |
| A later copy of a control frame is known by its tag and length | Half of all decrypting and decoding, and seven eighths of it in a crowd. |
| One wake-up for all of a turn's jobs | A system call for each. |
| Link threads open control frames | 7% in the profile. |
| Turns a third of the links' spacing apart | Wake-ups, and fetching the code into cold caches. |

| ms a message, with all read | machine | link threads, all four | p50, ms |
| --- | --- | --- | --- |
| `114b85d`, on cores of its own | 0.390 | 0.605 | |
| the first five changes, and turns 2.5 ms apart | 0.285 | 0.785 | 131 |
| and control frames, and turns 10 ms apart | 0.233 | 0.720 | 156 |

The changes were not timed one by one, since a run takes a 32-core machine, and the run at 5 ms was spoilt by its host. Longer turns cost a busy hub's mail about 25 ms. A batch of 768 KiB ends the pause,
which would otherwise cap the rate.

Keeping shares in their frames had a cost that we missed: each was then spilled by a write of its own. They are now joined first.

### Conversations over threads

Not built. While all is read the thread does not bind: at 1,520 messages a second it is 35% busy. In a collapse it is about 60% busy and waits for a core for another 30%, but half of that work is waste. The store's thread takes 0.21 ms a message, the API's 0.17 and each link thread 0.18, so dealing
conversations could raise the limit by a tenth before the next thread binds. With 20 senders at their limit the machine is not among the recipient's four busiest threads. Grants, memory, the uplink's queue and the count of
durable writes belong to all peers, and the simulator would no longer run what nodes run. [Members](members-scale.md) deal all of those threads at once.

### Tried, and left out

| idea | outcome |
| --- | --- |
| A busy hub's mail takes narrower plans: a frame priced at 10 ms, not 1.5 | Bytes a byte rose from 1.67 to 2.07. The machine took 0.282 ms against 0.285, and all nodes 16.0 against 16.1, though on a disk against in memory. |
| Remember standing links, and agree keys on another thread | Each is under 2% of the thread. |
| Tag outgoing shares in the split job | A tag covers the transfer's offset and token, which are not known then. |

Earlier, checking tags on the link threads had saved about 65 µs a message, and drawing control lanes at random about 6. The link threads share a cache of keys. A check names the key that it used,
and the office believes it only if that key is the one in force, so a revocation cannot be outrun.

## Commits

A commit took at most 4 MiB of the office's commands, so that clients would not wait behind a flood. That is a cap of 42 messages a sync. The collapsed runs read about 340 a second, which fits commits of 120 ms. The memory
budget already bounds what can wait, so the cap went.

`beside-nats`, 20 senders to one, offered 9,000 a second for 8 s, one run each, while the host took a fifth of the processors:

| a commit takes | read a second | with large batches held back |
| --- | --- | --- |
| 4 MiB | 2,310 | 1,866 |
| half of what waits | 2,783 | 2,405 |
| **all** | **3,098** | |

At `b8c3a43`, on a quieter host, it read 4,370 and 4,062 when offered 4,400, 4,128 when offered 5,300, and 3,666 when offered 9,000: 0.84 of its best.

**Holding batches back failed** (`385894c`). A sender that keyed at least a quarter as fast as it accepted made large batches wait for up to three times their commit. Clients were accepted at 8,400 to 8,900 a second all the same, since their batches only grew.
The 21 offices share a disk that takes 1.4 GB/s, and accepting at twice the limit uses over half of it. Only refusing mail at the rate of delivery would mend that, and a sender cannot tell this case from a thin link, where accepting at
full speed is the point of an outbox.

## A crowd of small messages

`overload-crowd` has 3,000 senders write 4 KB to a hub on one core. It held 1,000 a second. Offered 3,000, it read 890, 425 and 338 in each 6 s, with 28,000 messages `sending`. Each note is over 60 frames, and a window of
bytes lets a sender have 30 of them on their way. Links are read in equal turns, so the busiest relays' queues grow longest, and the hub spends its time on shares whose fellows are many seconds behind.

So while answers are late, a short train waits for the receipt of the one before it. That is Nagle's rule, for one stream at a time, whose mail could not be delivered sooner anyway. Late means
by 0.4 s: in the first version one lost receipt held the next message. Simulated, with 1,000 senders and a hub that takes 42 µs a frame and
so holds 330 lone notes a second:

| offered 1,650 a second | read a second, in each 3 s | in all |
| --- | --- | --- |
| before | 121, 233, 167, 308, 321, 303, 372, 340, 457, 555 | 9,539 |
| two transfers with no token, not four | 131, 258, 213, 336, 430, 410, 370, 325, 465, 555 | 10,486 |
| wait behind two late transfers | 117, 284, 671, 638, 1,400, 1,434, 1,563, 1,487, 1,469, 1,396 | 31,389 |
| wait behind one | 113, 507, 724, 1,630, 1,477, 1,620, 1,413, 1,285, 606, 1,042 | 31,257 |
| **the same, once it is 0.4 s late** | 121, 291, 664, 1,014, 2,379, 2,064, 1,735, 1,761, 1,654, 1,195 | 38,644 |

**On real processes the gain did not show in 18 s.** At `b8c3a43`, offered 2,000 a second the hub read 727, 434 and 364, and offered 5,000 it read 589, 570 and 504, where 900 is asked. The simulated hub pays nothing for a message, which
flatters trains. The rule's first version moved no p50 or p99 by over 0.3% in `mission`, `field-links`, `long-bursts`, `pair-bursts`, `operator-crash` and `cunning-jammers` (simulated, 100 offices, seed 811).

## Probes

2,993 absent offices cost a 100 Mbit/s uplink 1,444 kbit/s over five minutes, and a faster one more, since probes had a share of the uplink. They now have at most 128 kbit/s. That alone would have
made each wait minutes for its four tries, and so for its mailbox. So a stranger that must queue gets one wide ask. The first version then took over a minute to find a returning office, because all the
absent ones had their 8-lane probe in the same round. They now start at random places in that cycle.

## One pair

**A median of 10 ms with no more CPU is missed.** `measure.py one-pair --seed 703 --seconds 4`, one run each:

| gap between trains, ms | a frame's price, ms | p50, ms | CPU a message, ms | bytes a byte |
| --- | --- | --- | --- | --- |
| **10** | 1.5 | 15.5 | 5.8 | 1.76 |
| 5 | 1.5 | 11.9 | 7.5 | 1.78 |
| 0 | 1.5 | 9.5 | 9.0 | 1.81 |
| 5 | 20 | 12.9 | 7.0 | 2.04 |
| 3 | 60 | 10.7 | 8.6 | 2.27 |

Each millisecond less of waiting costs half a millisecond of CPU. The guess was that narrower trains could leave more often for the same frames, and they lie on the same line. With no gap the wait is three commits of two syncs each, and the way through
the relays. Keying in the commit that accepts would save about 2.5 ms and overlapping a commit's syncs 1.5, by estimate, where 5.5 are needed. Neither was built: both touch what makes a ledger durable before a share leaves.
