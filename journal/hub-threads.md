# More threads for hubs

**Decision.** A hub splits and joins on `threads` workers. With two or more, as many threads again carry its links: sockets
and TLS, in both directions. The state machine, the store and the API keep one thread each.

## Headquarters at ten times the load

Headquarters then takes in 1,130 messages a second from thousands of senders and sends 410, which is about 165,000 frames.
One thread did all their reads, writes, TLS and protocol. It was full at under half that load, and 41% of its profile was
the kernel ([grants.md](grants.md)). Three designs were weighed:

| design | for | against |
| --- | --- | --- |
| Several state machines, each with some of the peers | Scales with the cores. | Links, budgets, the uplink's queue and the count of durable writes belong to all peers. Each would need locks or a split, and the simulator would no longer run what nodes run. Not built. |
| Writes alone on other threads (`276566c`) | Small. | It left reads and TLS where they were, and gained nothing (below). |
| **One state machine, with the links on other threads** (`11451ae`) | Each thread runs the same link loop as a relay, against a stand-in for the machine. No protocol code changes. | The machine is still one thread, and each frame that comes in is copied once more. |

Batches cross under a mutex, and buffers are swapped, not allocated. A side wakes the other only with the first thing that it
leaves, so batches grow with the load. Both directions are bounded, and only the thread of links ever blocks. If both
could, each would wait for the other to take a batch.

The threads alone were not enough. With them and [spacing](spacing.md), on a busy machine, the state machine's thread was still 87% busy and
p99 was 8.5 s. Over a third of that thread was glibc's `malloc` searching its bins, since each share had an allocation of its own. The
wrong guess was that the kernel was the whole obstacle. `218e5c1` gave a message one buffer.

`variants.py hub-part --seed 8102 --offices 600 --load 50 --links 10 --seconds 15`, run with `--drain-s 8`, in turn on one
32-core virtual machine that ran nothing else. It also held the 1,200 other nodes, and with `4cf9a7b` it was full.

| | `f2fa07f` | `4cf9a7b` |
| --- | --- | --- |
| read, of 23,470 | 13,382, 15,094, 15,042 | all, all, all |
| p50, ms | 15,778, 12,253, 12,062 | 679, 621, 241 |
| p99, ms | infinite | 2,940, 3,208, 644 |
| the state machine's thread, busy | 99% | 53, 51, 48%, and waiting for a core for another 42% |
| each of four threads of links | | 23 to 29% |
| peak memory of headquarters, MB | 388, 385, 376 | 414, 375, 210 |

With 300 offices the machine had room, and `6108e1d` gave a p99 of 462, 439 and 501 ms ([the manual](figures-0.2.md#against-earlier-versions)). The
threads are not free: one pair's CPU a message rose from about 7.8 to 9.0 ms at 556 a second, probably for their wake-ups.

The lab's shaper had to follow: its threads share one uplink and one downlink. An arrival takes its place on the downlink when it comes,
not when it is due, or a large chunk on one thread could wait for ever behind small ones on another.

## One pair

One pair on 120 relays should reach a p99 of 39 ms at 556 messages a second, and hold 2,100 a second with a p99 under
500 ms. With workers alone, neither target was met reliably ([one-pair.md](one-pair.md) goes on from there). Over twelve runs, p99 at 556 a second was 38 to 106 ms,
with a median of 48. At 2,100 a second it was under 500 ms in three of the nine runs without tracing. In the slow runs a
backlog grew, by up to 4 s in 20 s. Every untraced run delivered every message with no breach.

    workloads/variants.py one-pair W --seed 1 --relays 120 --rate 2100 --seconds 10
    splitmesh-lab run W --out OUT --no-shaping --observe 50

All waits below are from an otherwise idle 32-core AMD EPYC virtual machine, on a host shared with others. One binary's
results drift widely from minute to minute, so rivals ran in turn, three times each.

### Workers

At `778f2ed`, 10 s a run:

| | p99 at 556, ms | p99 at 2,100, ms | CPU a message at 556, ms | at 2,100 | peak MB at 556 |
| --- | --- | --- | --- | --- | --- |
| `threads = 0` | 44, 54, 49 | 4,296, 5,686, 5,269 | 6.4 to 7.2 | 2.7 to 2.9 | 36 to 41 |
| `threads = 4` | 40, 106, 43 | 194, 374, 543 | 7.1 to 7.8 | 3.0 to 3.1 | 59 to 62 |

At 556 a second it is a tie, and workers cost 8% more CPU, so a field office has none. At 2,100 they are needed.

### Where the time went

Mean ms in each step at 556 a second, from timestamps added to `c118ee7`, in the first of three runs that agreed:

| step | a median message | one over 1.5 MB |
| --- | --- | --- |
| due, until the protocol has it | 4.6 | 8.8 |
| draw the key and split | 1.8 | 9.3 |
| commit the key | 2.7 | 3.2 |
| send, until enough shares have come | 3.6 | 10.0 |
| join, and wait for earlier messages | 1.3 | 5.9 |
| commit the delivery | 1.6 | 3.9 |
| list and fetch | 1.0 | 5.9 |
| all | 17 | 47 |

The p99 is the largest messages, and those behind them in the order. No one step dominates. Each must finish before the
next begins, so a large gain would need a message to be split, sent and joined in pieces.

At 2,100 a second the same steps take 59 to 79 ms for a median message, and the rest of the wait is in the outbox, before a message is given
memory. One peer may hold a third of the memory for sending, so the rate is that window over the time to a receipt.

### What else was tried

| | against the same code without | verdict |
| --- | --- | --- |
| Send 4 MiB a turn of the link loop, not 1, so that each write carries more shares | CPU a message at 2,100: 2.3 and 2.4 ms, against 3.6 and 4.0 (on a busy machine) | Kept. |
| Socket writes on four more threads (`276566c`), 20 s runs | p99 at 556: 55, 43, 68 against 56, 55, 38. At 2,100: 2,801, 195, 4,747 against 3,132, 3,929, 220. CPU at 556: 8.9 to 9.8 ms against 7.1 to 7.9 | Taken out. |
| `mimalloc`, with tracing | p99 at 556: 194, 70, 45 against 48, 47, 48. Peak memory: relay 25 MB against 13, hub 95 to 102 against 61 to 63 | Left out. |
| Receipts after 3 ms, not 15, 12 s runs at `c77756e` | p99 at 2,100: 1,146, 1,978, 868 against 1,769, 1,308, 830 | A tie. |
| `memory_mb = 512`, not 256, in the same runs | p99 at 2,100: 648, 992, 285 against the same. Peak 129 to 140 MB against 104 to 111 | Better each time: the setting for such a pair. |

The wrong guess was the writer threads. Half of the sender's link thread was in `sendto`, and every step waits for a turn of
that thread, so moving the writes off it looked certain to pay. It cost a fifth more CPU and shortened no wait.

The same profile had 18% of the recipient's link thread in checking tags, because the library's `open` hashes associated
data a block at a time. A tag is now computed again and compared. That change was not timed on its own.
