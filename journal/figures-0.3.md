# Figures of version 0.3, against 0.2 and `baseline`

All are real processes with six jammers, on AMD EPYC virtual machines. 0.2 is `8fc8050`, and `baseline` is `40e1f5a`. 0.3 is `07f7cb4` unless a row says
otherwise; later commits were not measured again. Each cell has seeds 9701, 9702 and 9703, played by `workloads/measure.py CASE --lab` on a machine
of 8 cores that ran nothing else, with `--offices 600` for the mission's traffic. The versions did not all have the same machines. Ratios are over the floor.

| measure | target | `baseline` | 0.2 | 0.3 | met |
| --- | --- | --- | --- | --- | --- |
| mission p99 | 1.33 | 1.458, 1.439, 1.498 | 1.443, 1.424, 1.489 | 1.327, 1.332, 1.397 | one of three |
| mission p50 | 2.05 | 2.07, 2.01, 2.01 | 2.06, 1.98, 2.00 | 1.92, 1.91, 1.92 | yes |
| mission bytes a byte | 1.7 | 1.662, 1.666, 1.672 | 1.662, 1.666, 1.665 | 1.695, 1.698, 1.697 | yes |
| mission p99, unknown rates | within 10% | | | 1.396, 1.458, 1.478 | yes |
| 2 MB on 4 Mbit/s | 1.2 | 1.34, 1.34, 1.34 | 1.34, 1.34, 1.34 | 1.15, 1.15, 1.15 | yes |
| 700 notes, p99 | 1.7 | 4.07, 4.07, 4.06 | 4.06, 4.08, 4.07 | 1.60, 1.60, 1.60 | yes |
| 700 notes, bytes a byte | 1.6 | 4.14, 4.14, 4.14 | 4.14, 4.14, 4.15 | 1.58, 1.58, 1.59 | yes |
| bursts in one pair | 2 | 2.98, 3.05, 3.09 | 3.05, 3.16, 3.19 | 1.88, 1.89, 1.92 | yes, but see below |
| a start on 384 kbit/s, s | 10 | 17.3, 17.1, 17.3 | 10.1, 10.1, 10.4 | 4.8, 5.5, 7.2 | yes |
| one large operator | 1.45 | 1.42, 1.51, 1.48 | 1.44, 1.50, 1.47 | 1.36, 1.44, 1.39 | yes |
| field links | 1.45 | 1.37, 1.53, 1.52 | 1.36, 1.51, 1.44 | 1.36, 1.52, 1.48 | one of three |
| bulletins | 1.45 | 1.42, 1.50, 1.40 | 1.41, 1.48, 1.42 | 1.43, 1.53, 1.47 | one of three |
| the same at `8e79154`, without LTO | | | | 1.38, 1.74, 1.38 | |
| that, on seeds 9704 to 9706 | | | 1.55, 1.48, 1.44 | 1.50, 1.48, 1.52 | no |
| long bursts | 1.45 | 1.67, 1.64, 1.63 | 1.67, 1.64, 1.63 | 1.62, 1.53, 1.57 | no |
| outages, all mail | 1.45 | 1.40, 1.68, 1.78 | 1.36, 1.79, 1.78 | 1.35, 1.83, 2.01 | one of three |
| outages, both offices up | 1.45 | 1.77, 1.86, 1.76 | 1.60, 1.69, 1.61 | 1.63, 1.68, 2.89 | no |
| the same, over 4 machines | | | 3.59, 3.33, not run | 2.59, 4.35, 2.89 | no |
| roll call, 3,000 offices on 32 machines, seeds 9711 to 9713 | 1.8 | see below | 3.89, 3.70, 3.66 | 2.14, 2.17, 2.25; 9713 again 2.27 | no |
| CPU, ms a message: 3,000 offices on 32 cores, in turn, 30 s, seeds 9721 to 9723, `4bf5bd0` | 14 | not run | 22.9, 19.8, 19.7 | 23.6, 21.9, 21.4 | no |

The whole mission ran once: seed 9710, 15 minutes, on 12 relay hosts and 20 office hosts of 4 cores (headquarters' had 8). All 499,297 messages were read, with no breach.
In the second half p99 was 1.336 times the floor and p50 1.946, at 1.698 bytes a byte. An earlier run of 600 offices (seed 8201) gave 1.336, 2.00 and 1.700.

## Is anything slower than 0.2?

The mission's p99 is 6 to 8% lower, and its p50 4 to 7%. These are worse:

| what | by | why |
| --- | --- | --- |
| the mission's bytes | 2% | Stock that is unspent at the end. |
| CPU a message | 3 to 11% unshaped; 5 to 28% in the shaped mission, on different machines | The profile is flat. We did not find one cause. |
| peak memory, 600 offices | A field office 29 to 40 MB, a relay 15 to 19, headquarters 66 to 125 | At headquarters it is mostly stock. |

## The misses

| target | missed by | tried | what stands in the way |
| --- | --- | --- | --- |
| mission p99 | 0.5% at full size, and up to 5% | An [overdraft](first-windows.md) gained 2%. About 25 [rules for stock](key-ahead.md) all lie on one curve of wait against bytes. | Bytes are at their limit. Seeds differ by more than the miss. |
| roll call | 19 to 26% | [Shedding at relays, and far senders first](first-windows.md). | The downlink is full throughout. A first-come, first-served model with these shares and no waste gives about 1.7. Wider plans would need senders to know of the crowd before they key. |
| long bursts | 6 to 12% | Longer trains, and dearer bytes behind a queue: 1 to 2% each. | The same model gives 1.47 at 1.37 bytes a byte, the best that 240 links allow. No stock covers a burst of megabytes. |
| field links, bulletins | up to 5% | The order of turns, which gained 7% in simulation. The real runs do not confirm it; their build was slower, and took about 1.5 times the CPU. | Two minutes give stock no history, so this is the 1.45 of a design without it. Senders to one thin downlink also share it, where the floor serves them in turn. |
| outages | 12% to twice | A quicker ask, a shorter wait at a start, more pings: under 2% each. | The simulator gives 1.53 and 1.49 on seeds 9701 and 9703. On real processes most late mail was due just after the operator's crash, when every office dials and reports at once and the machines are full. 0.2 does the same. Seed 9703 gave 1.95 when run again. Spreading the reports out is untried. |
| CPU | 53 to 69% | [cpu.md](cpu.md). | Frames. Trains need a queue and stock needs history, and this case has neither. |

## Runs to distrust

- **Bursts in one pair began at time 0** at first, and gave 3.6 to 4.2 (0.2: 4.4 to 5.0; `baseline`: 4.0 to 5.1). Only the first burst was slow, and even its acceptance took up
  to 1.1 s, with the machine busy; we take that to be 600 relays still linking to each other. The workload now begins at 5 s, and all three versions were run again. Its first burst is still a first contact.
- **The roll calls ran back to back with the same keys**, and overlapped. Some links were down at time 0, and offices' logs show frames from the run before or after. In one
  (0.3, seed 9713) the check reported a breach: one first delivery was marked `redelivered` without cause. A greeting from the last run's copy of that office
  would make it look wiped, and the mark right; we did not prove that. The same workload with keys of its own had no breach. `baseline`'s one roll call,
  in the same conditions, left 5,006 of 25,082 messages unread after 28 s.

## The mission again, after the last fixes

`measure.py mission --offices 600` on `e06f09d`, built without link-time optimisation, for 15 minutes on three machines of 8 cores, one seed each. All 300,383 messages
were read, with no breach.

| seed | p99 over the floor | p50 over the floor | uplink bytes a byte |
| --- | --- | --- | --- |
| 9801 | 1.329 | 1.94 | 1.710 |
| 9802 | 1.330 | 2.26 | 1.698 |
| 9803 | 1.374 | 2.06 | 1.690 |

## Beside NATS JetStream, as the manual of 0.3 gave it

`bench/beside-nats/beside_nats.py --splitmesh target/release/splitmesh --case CASE` runs [one job on both](../docs/internals/measuring.md#against-nats-jetstream), here with NATS 2.15.1 syncing
every write. Each case ran three times on a 32-core AMD EPYC virtual machine with AVX2 and one disk, at commits from `545ea74` to `d7eec99`. Only `pair` was built with
link-time optimisation.

| case | splitmesh | NATS | ratio of medians | target |
| --- | --- | --- | --- | --- |
| `pair`: one pair's highest rate, a second | 3,992, 3,299, 4,830 | 869, 1,051, 1,156 | 3.8 | 3 or more |
| `small`: the same at 4 KB | 22,194 each time | 1,862, 1,539, 1,539 | 14 | 8 or more |
| `fan-in`: 20 senders to one | 4,391; on a busy host 3,992 and 2,479 | 2,048; on a busy host 1,862 | 2.1 | 2 or more |
| `latency`: p99 at 556 a second, ms | 31.5, 30.0, 33.3 | 29.7, 40.4, 31.2 | **1.0** | 0.5 or less |
| p50, ms | 17.6, 16.6, 18.4 | 5.0, 5.4, 4.9 | 3.5 | |
| CPU a message, ms | 6.5, 6.4, 6.5 | 3.0, 3.2, 3.0 | **2.1** | 2 or less |

The ratios depend on the machine: on another, NATS held about twice these rates. One pair is bound by its client's wait for each batch's commit, small messages by the
sender's store thread, and 20 senders by the disk that they share. p99 is the largest messages, which pass whole through three commits
([details](beside-nats.md)).

**Overload.** An office on one core reads about 11,500 messages of 4 KB a second from 20 others. Offered twice and five times that, it read at least 1.02 and 1.16 times as many, and
peaked at 53 and 57 MB (`workloads/measure.py overload-core`, seeds 8802 and 8803; a third run was cut off unfinished). With all cores it reads 22,000, but its senders' backlog
then keeps their common disk busy, and at 3.6 times its limit it reads **61%** of its best.
