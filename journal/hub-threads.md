# More threads for hubs

**Decision.** A hub splits and joins on `threads` workers. Its links, its store and its API keep one thread each.

## The problem

One pair on 120 relays should reach a p99 of 39 ms at 556 messages a second, and hold 2,100 a second with a p99 under
500 ms. **Neither target is met reliably.** Over twelve runs of the chosen design, p99 at 556 a second was 38 to 106 ms,
with a median of 48. At 2,100 a second it was under 500 ms in three of the nine runs without tracing. In the slow runs a
backlog grew, by up to 4 s in 20 s. Every untraced run delivered every message with no breach.

    workloads/variants.py one-pair W --seed 1 --relays 120 --rate 2100 --seconds 10
    splitmesh-lab run W --out OUT --no-shaping --observe 50

All waits below are from an otherwise idle 32-core AMD EPYC virtual machine, on a host shared with others. One binary's
results drift widely from minute to minute, so rivals ran in turn, three times each.

## Workers

At `778f2ed`, 10 s a run:

| | p99 at 556, ms | p99 at 2,100, ms | CPU a message at 556, ms | at 2,100 | peak MB at 556 |
| --- | --- | --- | --- | --- | --- |
| `threads = 0` | 44, 54, 49 | 4,296, 5,686, 5,269 | 6.4 to 7.2 | 2.7 to 2.9 | 36 to 41 |
| `threads = 4` | 40, 106, 43 | 194, 374, 543 | 7.1 to 7.8 | 3.0 to 3.1 | 59 to 62 |

At 556 a second it is a tie, and workers cost 8% more CPU, so a field office has none. At 2,100 they are needed.

## Where the time goes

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

## What else was tried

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
