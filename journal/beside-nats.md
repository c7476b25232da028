# One office's rate, beside NATS JetStream

**Decision.** The store's thread keeps only the rows. Content is encrypted and written on other threads, and a backlog is read back
on another. A steady stream's short trains wait up to 10 ms for company.

## The problem

At equal durability `8fc8050` held 1.46 times NATS's rate for one pair, 1.1 times for 20 senders and 2.4 times at 4 KB. The targets were 3, 2
and 8, with half of NATS's p99 at 556 a second for at most twice its CPU. Protocol 2's trains had raised the rate at 4 KB to about 20,000 a second, and
one pair's only to about 3,000.

Thread times did not show why, since no thread was full. Sampling `/proc/PID/task/TID/syscall` did: the sender's store thread was idle for 6% of the
time, and in a sync for only 9%. It was copying, encrypting and decrypting. With its folders in memory the pair was only a fifth quicker.

## Results

`beside-nats/beside_nats.py`, with NATS 2.15.1 and `sync_interval: always`, on 32-core AMD EPYC virtual machines with AVX2 and one ext4 disk. The three
systems ran in turn. `8fc8050` ran under its own load generator, since it cannot read many messages at once.
Rates are searched in steps of 10%. Only `pair` had link-time optimisation, for both versions.

| case | NATS | `8fc8050` | now | medians over NATS's: `8fc8050`, now | target |
| --- | --- | --- | --- | --- | --- |
| `pair`, a second | 869, 1,051, 1,156 | 2,253, 2,253, 2,479 | 3,992, 3,299, 4,830 | 2.1, **3.8** | 3 |
| `small` | 1,862, 1,539, 1,539 | 3,992, 4,391, 3,992 | 22,194 three times | 2.6, **14.4** | 8 |
| `fan-in`, the one quiet run | 2,048 | 4,391 | 4,391 | 2.1, **2.1** | 2 |
| `fan-in`, on a busy host | 1,862, not run | 1,399, 2,479 | 3,992, 2,479 | | |
| `latency`: p99, ms | 29.7, 40.4, 31.2 | 29.4, 33.9, 30.9 | 31.5, 30.0, 33.3 | 0.99, **1.01** | 0.5 |
| p50, ms | 5.0, 5.4, 4.9 | 10.2, 11.6, 10.7 | 17.6, 16.6, 18.4 | 2.2, 3.5 | |
| CPU a message, ms | 3.03, 3.19, 2.96 | 10.98, 11.53, 11.06 | 6.48, 6.36, 6.53 | 3.65, **2.14** | 2 |

**The ratios depend on the machine.** `8fc8050` scores 2.1 here in both cases where it had scored 1.46 and 1.1, because NATS holds about half the
rate that it did there. Our own gains are 1.8 times for one pair, 5.6 times at 4 KB and nothing for 20 senders. Applied to the first machine's ratios, those
would give 2.6, 13 and 1.1, and only the second would meet its target.

In the second `pair` run the processors waited 105 s for the host's, against 39 and 2 in the others. In the last two `fan-in` runs they waited over 1,000 s.

## One pair

Messages read a second when offered 6,000 for 3 s, on the same kind of machine:

| step | a second | the sender's store thread, busy |
| --- | --- | --- |
| before (`0cad04d`), with one thread that only wrote | 2,866 | 81% |
| three threads encrypt and write (`d49de00`), with spaced trains, and a client that fills its next batch meanwhile | 3,848, 3,691 | 62% |
| the same with `memory_mb = 1024`, so that nothing is read back | 4,428 | 41% |
| loads on a thread of their own (`34ba81c`), at 256 MB | 4,542, 4,320 | 43% |

The third row was the clue to the fourth. A sender that is half full leaves new mail on disk, so at any high rate every body is read back, and
each load waited for a commit and then held up the next.

A load can now race with erasing, and reused space looks like damage. So a load that finds damage looks again, and believes only what it finds twice. A
test fails without that. In the simulator, commits can now overtake a load. A member still loads on its applier's thread, which knows what the others can heal.

What binds now is one client's round: it uploads a batch, waits for the commit under way, and then for its own. The disk is 75% busy, and the
sender's state machine and the recipient's HTTP thread 65%. The next design would write bodies while their request is still arriving.

| tried, on the second row | a second | verdict |
| --- | --- | --- |
| glibc keeps all freed memory | 3,783, 3,802 | A fifth of the page faults, and no gain. They were the first guess. |
| 16 MiB of keys in a commit, in place of 4 | 3,726 | No gain. |
| Trains of 2 MiB | 3,799 | No gain. |
| `threads = 8` | 3,762 | No gain. |

## 4 KB

The sender's store thread is 93% busy, at 39 µs a message, and half of that is SQLite: a row is inserted, rewritten three times and packed. Pages of 4 KB
with a larger cache gave 10% more, and were left out because [quiet offices](store.md#shorter-commits) pay for them. Past 16,000 a second, packing
history falls behind, and catches up when the burst is over.

## Twenty senders

All 21 offices share one disk, which is 96% busy. A message's bytes are written two and a half times, as body, key and inbox, where NATS writes them
twice. The most that the disk took under this load was 1.37 GB a second, which is about 5,000 messages. No change to the threads could help. The key must be
stored whole, since it comes from the kernel and a message is shared only once.

Offered twice its limit, this case delivered 72% of it, against `8fc8050`'s 96%. Senders now accept faster, and so take more of the same disk.

## CPU

At 556 a second nearly every message was a train of its own, and a train costs a frame on each lane whatever its size. Each frame wakes a relay.

| one pair at 556 a second, 5 s each | CPU a message, ms | p50, ms | p99, ms |
| --- | --- | --- | --- |
| no gap between trains | 10.8 | 11.5 | 32.2 |
| 8 ms | 6.6 | 15.5 | 30.8 |
| 12 ms | 5.7 | 18.2 | 29.8 |
| no gap, on another machine | 10.8 | 10.8 | 28.3 |
| **10 ms**, on that one | 6.1, 6.1 | 16.3, 16.5 | 28.1, 30.1 |

The gap costs the median half its length, and p99 nothing, since large messages set that and 512 KiB leave at once. Eight trains may leave with
no gap, and urgent mail never waits, so only a stream notices. Simulated, `pair-bursts` and `long-bursts` (200 offices) give the same figures with the gap and without.

An alternative with no timer lets one train be prepared at a time, in place of two. It saved 5%: preparing takes under 2 ms, which is the time between messages.

## p99

It has not moved. The slowest 1% are the messages of 1 to 2 MB and those behind them, and such a message passes whole through
[seven steps](one-pair.md#at-556-a-second-the-largest-messages), of which three are commits. NATS has two commits, and nothing to split, tag or join.
Handing frames to the link threads every 256 KiB, in place of 4 MiB, gave 27.3 and 30.5 ms against 28.1 and 30.1. Halving p99 needs the steps
overlapped within one message, and a gap of a few milliseconds at most, which gives the CPU back.

## Overload

`measure.py overload-cpu` had given 0.70 where 0.9 is asked. It is real on one machine, and it is not the recipient's doing. Twenty senders wrote 4 KB messages to
one office for 12 s:

| offered a second | folders | the recipient has | read a second, in each third of the run |
| --- | --- | --- | --- |
| 32,000 | on disk | any core | 21,473, 23,095, 21,517 |
| 80,000 | on disk | any core | 22,020, 16,648, 10,394 |
| 80,000 | in memory | any core | 25,289, 24,434, 19,831 |
| 24,000 | on disk | one core | 11,456, 13,045, 12,423 |
| 55,000 | on disk | one core | 11,082, 12,356, 12,244 |

At 80,000 the senders put 640 MB a second of backlog on the recipient's disk, which takes new blocks at 280. With the folders in memory they and the lab fill
27 of the 32 cores. So `overload-core` gives the recipient one core, and leaves room for five times its limit. It gave 1.02 and 1.16 on seeds 8802 and 8803, from limits of 11,457 and 11,604 a second,
since trains fill as the backlog grows. Seed 8801 was cut off after 150 s, with no figure. The cap on time was ours, and the others took 100 s.
`overload-cpu` itself was not run to its end, and by the first two rows would still give about 0.6.

## Two smaller things

**A large file** took a field office to 87 MB. glibc raises its threshold for `mmap` to the largest buffer that it has seen, and each thread then keeps a few
4 MiB pieces. The threshold is now a twelfth of `memory_mb`, which is above the mission's messages and below a piece. The page accepts a large letter a
piece at a time. With 512 MiB, the peak went from 69 MB to 58 through `send`, and from 71 to 61 through the page, for a quarter more time on the state machine's
thread. One arena for all threads gave 60. With 2 GiB the peaks are now 58 and 60 MB, one run each.

**Accepting 500,000 messages** of 100 bytes, in batches of 1,000, took 15.3 s against `8fc8050`'s 10.9. It now takes 6.1 s against 9.8, in one run each on a quiet
machine. Besides the writers, the free disk is measured once a commit and not for each message, and a batch looks each name up once.
