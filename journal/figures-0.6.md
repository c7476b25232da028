# What the redesigns of 0.6 cost

`workloads/measure.py mission --seed 9861 --seconds 40`: 3,000 offices and 600 relays as processes, with six jammers, on a quiet machine with 32 cores.
Release builds without link-time optimisation, three runs each, in turn. Every run read all 22,305 messages, with no breach in the tenth that the taps kept.
The lab sends key ahead and gives offices their links' rates, on both sides, so these are not quite an install's defaults.

| each run | 0.5.0, 43a7aa94 | c54b6122 |
| --- | --- | --- |
| p99 wait, ms | 11,766; 6,216; 4,574 | 14,831; 5,227; 8,792 |
| p99 wait in the second half, ms | 7,203; 5,157; 3,917 | 15,749; 4,570; 4,044 |
| p50 wait, ms | 1,518; 939; 662 | 1,685; 881; 1,135 |
| p99 to `accepted`, ms | 5,699; 3,513; 2,461 | 6,274; 2,757; 4,523 |
| CPU a message, ms | 47.3; 46.1; 44.4 | 49.2; 47.2; 47.7 |
| uplink bytes for each byte | 1.695; 1.698; 1.692 | 1.712; 1.699; 1.700 |
| a field office's peak memory, MB | 35.3; 35.0; 35.4 | 36.6; 35.9; 36.3 |

CPU is about 3.5% higher, in each of the three pairs, though that is less than 0.5's own spread. The waits' ranges overlap, so three runs do not show a change.
The median p99 went from 6.2 to 8.8 s, and nothing explains the worst run: the host kept it waiting for only 1.5 s of CPU.

Both versions are far from the floor of 1.1 s here. [figures-0.5](figures-0.5.md) traces that to relays' syncs on one shared disk, which 0.6 still makes.
The redesigns were measured together. Third copies and checksums at a busy hub were not measured at all.
