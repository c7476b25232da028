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
here. We did not measure it apart from the signatures and the relays' pings. The lab sends key ahead, which is no longer the default.
