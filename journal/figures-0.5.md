# What the fixes of 0.5 cost

`workloads/measure.py mission --seed 9501 --seconds 40`: 3,000 offices and 600 relays as processes, with six jammers, on a quiet machine with 32 cores.
Release builds without link-time optimisation, three runs each, in turn. Every run read all 22,257 messages, with no breach.

| median (range) | 0.4.0, 7208787 | 4d8f6257 |
| --- | --- | --- |
| p99 wait in the second half, ms | 1,510 (1,500 to 1,516) | 1,516 (1,511 to 1,521) |
| p50 wait in the second half, ms | 197 (196 to 198) | 199 (199 to 199) |
| p99 to `accepted`, ms | 27 (22 to 70) | 46 (43 to 109) |
| CPU a message, ms | 35.3 (34.5 to 37.0) | 39.1 (37.8 to 39.5) |
| uplink bytes for each byte | 1.67 | 1.67 |

That commit has the relays' quorum and the log's whole blocks, and we did not measure them apart.

## The later fixes

The same command and builds, on another such machine. Again every run read all 22,257 messages, with no breach.

| median (range) | 5cc2cd1b | dc3bb902 |
| --- | --- | --- |
| p99 wait in the second half, ms | 1,516 (1,503 to 1,533) | 6,603 (1,525 to 16,771) |
| p50 wait in the second half, ms | 199 (198 to 205) | 1,076 (209 to 2,079) |
| p99 to `accepted`, ms | 81 (60 to 280) | 3,266 (317 to 9,079) |
| CPU a message, ms | 39.2 (38.8 to 41.5) | 46.6 (42.9 to 46.8) |
| uplink bytes for each byte | 1.67 | 1.68 |

Two runs of three fell behind, and `accepted` waited with them. So we suspect the second sync of each commit, since all 3,000 offices share one disk
here. The lab sends key ahead, which is no longer the default.

## The second sync alone

66a014f7, with and without the `sync_data` in `commit_count.rs`: `workloads/measure.py mission --seed 9502 --seconds 100`, three runs each, on a third
such machine. Every run read all 55,518 messages, with no breach.

| median (range) | without | with |
| --- | --- | --- |
| p99 wait in the second half, ms | 1,546 (1,539 to 41,977) | 1,552 (1,550 to 1,945) |
| p50 wait in the second half, ms | 190 (187 to 1,097) | 214 (194 to 465) |
| p99 to `accepted`, ms | 34 (19 to 23,901) | 811 (328 to 932) |
| CPU a message, ms | 39.9 (37.4 to 45.0) | 42.3 (40.9 to 44.4) |

So the sync is what delays `accepted`, with 3,000 offices on one disk, and no run with it fell behind. The one run that did had no such sync. Its host
kept it waiting for 289 s of CPU, against under 9 s in the others. The mission needs about 24 of the 32 cores, so the earlier slow runs may have been
short of CPU too, and our guess about them was at best half right.

## The relays' sync alone

With the fixes up to 0ef8b3d0, three runs of 40 s had a p99 wait of 17 s (4.3 to 19). We blamed the signatures on control frames, which was wrong.
Each office tells 25 relays of new mail every 30 s, and each relay syncs its file `starts` when it is told. That is a few syncs a second on a relay's
own disk, but up to 2,500 where all share one.

0ef8b3d0, with and without the `sync_data` in `relay/starts.rs`: `workloads/measure.py mission --seed 9504 --seconds 100`, three runs each, on a
fourth such machine. Every run read all 55,214 messages, with no breach.

| each run | without | with |
| --- | --- | --- |
| p99 wait, ms | 1,544; 2,446; 51,886 | 10,995; 12,687; 6,863 |
| p99 wait in the second half, ms | 1,484; 2,889; 48,030 | 3,226; 3,896; 3,656 |
| p50 wait, ms | 198; 243; 1,988 | 803; 870; 822 |
| p99 to `accepted`, ms | 207; 552; 13,519 | 5,052; 5,035; 3,069 |
| CPU a message, ms | 40.3; 40.4; 45.0 | 44.8; 44.9; 44.7 |

The third run without it waited 308 s for its host's CPU, against at most 31 s in the others. With the sync, the second half is faster than the first,
so the mission does not fall behind for good. We keep the sync, since a power cut that takes an office and its relays could otherwise hide a rollback.

## The last fixes

`workloads/measure.py mission --seed 9505 --seconds 40`, three runs each, on a fifth such machine. Every run read all 22,140 messages, with no breach.
A run this short is all start, when each office tells its relays for the first time.

| median (range) | 0ef8b3d0 | 424ae989 |
| --- | --- | --- |
| p99 wait, ms | 17,424 (7,453 to 22,882) | 11,723 (6,193 to 16,493) |
| p99 to `accepted`, ms | 7,079 (4,327 to 13,112) | 5,599 (3,358 to 7,352) |
| CPU a message, ms | 48.6 (47.5 to 49.9) | 48.3 (46.5 to 48.7) |
| uplink bytes for each byte | 1.70 | 1.70 |

So those fixes add nothing that these runs can show.
