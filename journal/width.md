# Width against size

## The problem

More shares mean a larger `k` and fewer bytes, but each costs about 115 bytes of headers and, in prototypes, about 80 µs of
CPU. The targets pull apart: uplink bytes of at most 1.7 a message byte (1.45 from 1 MB, 5 at 4 KB), and 10 ms of CPU a
message, which wants a mean of about 90 shares. By arithmetic, with 12 equal operators, slack and reserve, uplink bytes per
message byte are:

| relays used | 60 | 72 | 96 | 120 | 180 | 240 | 600 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 KB | 4.98 | 4.40 | 4.40 | 4.78 | 6.08 | 7.52 | 16.65 |
| 32 KB | 3.72 | 2.77 | 2.22 | 2.05 | 2.00 | 2.10 | 3.12 |
| 256 KB | 3.58 | 2.66 | 2.00 | 1.76 | 1.53 | 1.47 | 1.42 |
| 2 MB | 3.56 | 2.63 | 1.99 | 1.73 | 1.48 | 1.38 | 1.25 |

The other figures here are from `crates/flow/examples/model` at `00df074`, on `mission.py --seed 102` (floor: 82 ms at p50,
1,048 ms at p99). The model counts shares only, so control frames come on top of its bytes.

## One width, or one for each size

| width | mean shares | uplink bytes | at 4 KB | from 1 MB | p50 ms | p99 ms | option |
| --- | --- | --- | --- | --- | --- | --- | --- |
| always that of 4 KB | 66 | 2.713 | 4.43 | 2.650 | 158 | 2,855 | `--plan-as 4096` |
| always that of 32 KB | 89 | 2.079 | 4.43 | 1.993 | 154 | 2,065 | `--plan-as 32768` |
| always that of 2 MB | 243 | 1.622 | 8.15 | 1.369 | 192 | 1,499 | `--plan-as 2097152` |
| by size (chosen) | 103 | 1.648 | 4.43 | 1.375 | 148 | 1,492 | |

The best width also depends on the link's rate and on where the relays are, so there is no table of sizes. Each candidate is
priced in milliseconds: its wait, plus a price for each kilobyte, each copy of the message's length, and each frame. Each of
the three answers to one target.

## The prices

| kilobyte | copy | frame | mean shares | uplink bytes | at 4 KB | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2 | 40 | 1 (the first guess, `cac8497`) | 92 | 1.758 | 4.63 | 147 | 1,502 |
| 2 | 60 | 3 | 89 | 1.745 | 4.50 | 149 | 1,512 |
| 1 | 60 | 1.5 | 96 | 1.699 | 4.43 | 148 | 1,496 |
| 2 | 0 | 1.5 | 94 | 1.703 | 5.64 | 145 | 1,495 |
| **2** | **60** | **1.5** | **103** | **1.648** | **4.43** | **148** | **1,492** |
| 4 | 60 | 1.5 | 112 | 1.605 | 4.42 | 148 | 1,488 |
| 2 | 60 | 0.75 | 116 | 1.599 | 4.42 | 147 | 1,488 |

The waits hardly move: large messages on thin links set p99, and they take every lane at any of these prices. The trade is
bytes against frames, about 0.05 for each 8 shares.

**90 shares and 1.7 cannot both be had.** In a sweep of 46 settings on 100 s of seed 101, the fewest shares under 1.7 were 92,
at 1.699, with the wait all but ignored (p50 177 ms) and no room for control frames. Bytes rank above CPU, so the prices leave
0.05 for control frames and spend 103 shares.

The guess that a message's own time on the uplink would be most of its bytes' price was wrong: it gave 1.76 to 1.80.
Without the price of a copy, small messages crowd onto the few operators at their own site, which saves 2 ms of p50 and
misses the target at 4 KB.

The prices were chosen on seed 101. On other workloads:

| workload | mean shares | uplink bytes | at 4 KB | p50 ms (floor) | p99 ms (floor) |
| --- | --- | --- | --- | --- | --- |
| seed 101 | 103 | 1.653 | 4.57 | 153 (83) | 1,536 (1,078) |
| seed 104 | 103 | 1.655 | 4.63 | 147 (82) | 1,533 (1,081) |
| seed 105, 1,000 offices, load 0.2, field links a tenth as fast | 117 | 1.598 | 4.44 | 434 (221) | 16,506 (11,006) |
| seed 103, 300 offices, 120 relays | 87 | 1.878 | 4.46 | 195 (83) | 1,896 (1,054) |

## What the margins cost

At `719ed72`, with one line changed for each.

| margins | mean shares | uplink bytes | from 1 MB | p99 ms |
| --- | --- | --- | --- | --- |
| 2 slack and a reserve (chosen) | 103.2 | 1.647 | 1.371 | 1,492 |
| no reserve | 103.3 | 1.629 | 1.341 | 1,463 |
| no slack | 99.7 | 1.626 | 1.357 | 1,482 |

The reserve costs 2% of p99, and without it a silent operator strands the messages in flight. Slack costs 3% of the frames,
and does nothing while 6 jammers are spread over 600 relays. It stays for when they all sit on one office's lanes: without it,
one more dead relay would then cost every message a round of repair.
