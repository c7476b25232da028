# A crowded hub

**Decision.** A hub's threads of links sign and check its control frames. Trims of the heap get a fortieth of the state machine's time. The window of work counts the shares that a later one has overtaken.

**Both targets are still missed, and one case got worse.** At ten times the mission a hub now reads all its mail, with under half the median wait, but p99 is 34 times the floor. A hub on one core that is offered
25,000 notes a second reads a quarter less than before, and in some runs stalls for seconds. We kept the changes because the first is the mission's own traffic.

## Method

Each set of runs had a virtual AMD EPYC machine of 32 cores to itself. The machines differed by up to three times in what a crowded hub read, so compare only within a table. Builds have no link-time optimisation,
folders are in `/dev/shm`, and settings are the defaults. From the third set on, 60 GB of memory was touched before the first run. A throw-away build logged the hub's accounts every 20 ms, and each message's stages.

## What binds in `hub-part`

| suspect | what was measured | verdict |
| --- | --- | --- |
| Too little credit | With no window of work the hub read 6,958 inbound messages, against 22,021, and spilled eight times as often (seed 71101). | No |
| Slow senders hold the credit | Grants held at most 15% of the link's rate. | No |
| The store's thread | It was under 40% busy. From delivery to reading took 30 ms at the median. | No |
| The state machine's thread | It ran 60 to 80% of the time, and waited for a core for up to 30% more. | **Yes, once there is a backlog** |
| The lab's processors | In the first second the state machine waits for a core 40% of the time, before any grant is short. | **Yes: they start the backlog** |

**The roofline.** At six times the mission nothing queues, and all nodes take 23.8 ms a message, which is 22 cores. At that price ten times needs 36. The backlog forms trains until a message costs about 17.5 ms,
which is 27 cores, and the lab's clients take one more. These machines left 3 cores idle even in their fullest second. So here the case fits only with a queue.
Version 0.4 [met the target](busy-hub.md) on a machine where a message cost about 16 ms. We did not run 0.4 on these, so part of that difference may be the product's.

## What each change gains

Each figure is one run of 16 s.

| at `--load 6`, seed 71107 | the state machine, cores | the threads of links | p99 over the floor |
| --- | --- | --- | --- |
| before | 0.45 | 0.81 | 1.51 |
| signatures on the threads of links, and overtaken shares counted in a window that was never full | 0.36 | 0.90 | 1.46 |

Of the 140 messages that were later than 1.5 times the floor's p99, 107 were a pair's first over a satellite, which wait for a challenge. In a crowded hub's profile, checking was 13% of the state machine, and signing 7 to 10%.
The two were not timed apart. A thread checks only a frame that is newer than all before it, so replays cost no more than they did. The office believes a check only under the key in force.

| at full size, with the signatures moved, seed 71109 | inbound read a second, from 12 s | spills | time in trims, s | peak MB | the cores' wait for their host, s |
| --- | --- | --- | --- | --- | --- |
| all | 975 | 487 | 0.3 | 380 | 4 |
| without counting overtaken shares | 580 | 916 | 0.3 | 391 | 23 |
| without the limit on trims | 926 | 179 | 2.3 | 357 | 15 |

The host favoured the first row, so both gains are overstated. The limit on trims costs memory. Two members on machines of their own read 1,919 a second with no trims near the budget, against 1,530, and took 455 MB against 395.

A grant used to be freed by its newest share, while most others still queued. A transfer then took 1.5 s from its first share to its last, in a window of half a second. Counting them only narrows what is admitted,
so the argument that [the window](window-of-work.md) cannot collapse stands. Two earlier forms counted the spares of finished stripes too, and slowed ten senders of the largest message past their test's limit.

## Before and after

The builds ran in turn, on seeds 71201 to 71203. The start is 61adce9a. The end has the second of those forms, which counts the same for a message of one stripe. No run breached a promise.

| `hub-part --drain-s 10` | start | end |
| --- | --- | --- |
| unread, of about 61,000 | 8,300; 4; 5,946 | 0; 0; 0 |
| p50, s | 10.4; 9.0; 11.6 | 4.1; 2.6; 4.2 |
| p99 over the floor | unread; 78; unread | 64; 27; 34 |
| the state machine, ms a message | 0.66; 0.64; 0.65 | 0.48; 0.45; 0.46 |
| the hub's CPU, µs a message | 3,500; 2,933; 3,276 | 2,821; 2,733; 2,677 |
| peak MB | 392; 388; 398 | 409; 408; 402 |

`overload-crowd --once` has 3,000 senders of 4 KB and a hub on one core, whose `memory_mb` is 268 MB. Each cell has the notes read a second after the first third, and the peak MB.

| offered a second | seed | start | end |
| --- | --- | --- | --- |
| 3,000 | 71203 | 2,694; 203 | 2,795; 136 |
| 5,000 | 71201 | 4,080; 184 | 4,131; 143 |
| 10,000 | 71202 | 4,428; 184 | 4,895; 152 |
| 25,000 | 71201 | 5,762; 201 | **4,275**; 183 |
| | 71202 | 5,958; **270** | **1,705**; 194 |
| | 71203 | 5,848; 260 | **4,931**; 204 |

The end's best is about 4,900, and at five times that it reads 0.87, 0.35 and 1.0 of it. The start read most at 25,000, which is only 4.3 times its best. More would not fit the machine.

### The stall

That hub has no declared rate. It takes pongs that wait for its processor for a slow link, and its estimate of the downlink falls under what is arriving. In one traced run it then read 66 to 350 a second for 8 s, with an
empty window and 2,996 senders in line. That run did not count overtaken shares, and had no trim. So moving the signatures probably makes it likelier, though we did not find how. The start's estimate fell too, to a tenth, with the mission's sizes.

| try | read a second | verdict |
| --- | --- | --- |
| A fixed rate in place of the estimate, seed 71201 | 4,510, against 3,239 | It points at the cause, and is no cure. |
| A crowd is granted at least what has arrived for it, seed 71204 | 3,565 | No gain shown. Three more runs read under 120 a second, on a host that kept their cores waiting for over 700 s each. |

The second is bfa0de87, which the next commit takes back. The controller should probably not count a shortfall while the window is what holds the senders back.

## Wrong guesses

| guess | what happened |
| --- | --- |
| Trims are what makes the turns long. | With nearly none, the hub read 400 a second as before. They showed only once the signatures had moved. |
| A short time slice would get the hub its cores sooner. | With 0.3 ms, its state machine waited as long. |
| A window of a quarter second, with receipts 50 ms apart, would shorten the queue. | It never called itself crowded, so fewer trains formed: 675 a second against 859. |
| Seven cores of its own would free the hub. | It took in three times as much, but the other 25 were full, and the lab's reader got about 100 a second. |

## The targets

Rows that were not measured again have the figures of [the last full set](figures-hub.md).

| measure | now | target | what stands in the way |
| --- | --- | --- | --- |
| Five times its best, from 3,000 senders | 0.35 to 1.0, within `memory_mb` | 0.9 | The estimate of the downlink. With the mission's sizes, memory too: about 320 MB. |
| `hub-part`: p99 over the floor | 34, and 1.46 at six tenths of the load | 1.5 | The network needs 36 cores of these 32. It was not run over several machines. |
| A hub's CPU over 0.5's: the mission's sizes; 4 KB | 0.93; 0.69 | 0.43; 0.42 | [Wake-ups, and a read for each frame](hub-wake-ups.md). Moving signatures saves none. |
| A roll call: p99 over the floor | 2.73 | 1.8 | [Its shares fill the link for 7 s](roll-call.md), which is already 1.7 times the floor. Nothing new was tried. |
| The mission on one disk: p99 over the floor; syncs | 4.6; 16.3 | 1.45; 9 | See [syncs](syncs.md). Nothing new was tried. |
| The network's CPU over 0.5's | 1.01 | 0.6 | Its profile is flat, so only [fewer frames or a longer wait](hub-wake-ups.md#the-whole-network) would do. |
| 20 senders to one, over NATS | not measured | 3 | See [the comparison](beside-nats.md). Nothing new was tried. |
