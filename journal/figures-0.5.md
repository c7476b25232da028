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

That commit has the relays' quorum and the log's whole blocks, and we did not measure them apart. The later fixes to spares, rollbacks and members
are not in these figures.
