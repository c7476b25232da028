# A field office's wait and bytes, in steady state

**Simulated for an hour with 62 offices, the mission's p99 is 1.22 to 1.23 times the floor, against 1.37 for 0.5 and 1.40 for `baseline`. That still misses 1.2.**
Bytes are 1.6% worse than in 0.5. Only the idle office's target is met.

| | `baseline` | 0.5 | now | target | verdict |
| --- | --- | --- | --- | --- | --- |
| p99 over the floor | 1.39; 1.41; 1.40 | 1.37; 1.36; 1.38 | 1.22; 1.23; 1.23 | 1.2 | **Missed**: [files between offices that seldom write](#the-slowest-hundredth) |
| p50 over the floor | 2.28; 1.79; 1.83 | 2.27; 1.78; 1.82 | 2.06; 1.48; 1.59 | 1.7 | **Not shown**, and missed on one seed: [detours](#the-median) |
| uplink bytes a byte | 1.648; 1.654; 1.670 | 1.644; 1.650; 1.658 | 1.674; 1.677; 1.682 | 1.65 | **Missed**: [stock, and the price of frames](#bytes) |
| a lone note, bytes a byte | 4.51 | 4.65 | 4.65 | 4.0 | **Missed**: [the tag, TLS and TCP](share-headers.md) |
| an idle office, MB a day | 7.00 | 7.40 | 2.79 | 0.4 of 0.5's | Met, at 0.38 |

## Method

    workloads/mission.py w --seed N --offices 62 --seconds 3600
    splitmesh-lab sim w --out o --seed 1 --observe 50 --idle-s 0

Seeds are in the order 3421, 3422 and 3411, and we tuned on the last. Each version ran in its own simulator. Waits are those of the second half hour, about 20,000
messages. Bytes are for the whole run, unspent stock included. "Tail" is the sum of the waits from p98 to p99.5, over the floor's. Every message was read, with no breach.

**This is not full size.** A fifth of the mail goes to any office at all, and among 3,000 few of those pairs would earn stock. The simulator's processors and disks are
nearly free, too. Both flatter these figures. [Real processes at full size](figures-hub.md) gave 1.39 and 2.12 in 40 s, which is too soon for stock.

0.5's lab switches key ahead on, though its product has it off. We first measured that by mistake. "0.5" here has `key_ahead: false` in the lab's `sim/world.rs`.

The note and the idle office are one run each of `bench/link_bytes.py`, on real processes, before this page's changes. The note counts all IP bytes, of which its shares are 4.42.

## Each change's own gain

Each row adds to the one above it, but for the one in brackets.

| | p50 | p99 | tail | bytes a byte |
| --- | --- | --- | --- | --- |
| `baseline`, 40e1f5a | 2.282; 1.791; 1.829 | 1.388; 1.407; 1.397 | 1.380; 1.414; 1.394 | 1.648; 1.654; 1.670 |
| 0.5, 43a7aa94 | 2.274; 1.783; 1.815 | 1.374; 1.362; 1.379 | 1.363; 1.384; 1.378 | 1.644; 1.650; 1.658 |
| (0.5 with its unsafe stock, on the last seed) | 1.755 | 1.336 | 1.303 | 1.672 |
| 0.6 with key ahead off, on the last seed | 1.813 | 1.382 | 1.378 | 1.659 |
| [masked stock](masked-stock.md), and [plans that know it](plans-with-stock.md) | 2.148; 1.556; 1.722 | 1.263; 1.271; 1.298 | 1.273; 1.290; 1.276 | 1.662; 1.670; 1.676 |
| stock cut for the longest train, on two seeds | 2.124; 1.516 | 1.221; 1.235 | 1.243; 1.260 | 1.667; 1.669 |
| **one pool of memory for stock** | 2.059; 1.476; 1.594 | 1.216; 1.230; 1.225 | 1.232; 1.253; 1.217 | 1.674; 1.677; 1.682 |

The mask was not measured without the plans. Its gain is that stock may be on, so the row in brackets stands for it.

- **Stock cut for the longest train.** Stock had the narrowest plan's rows, about 31, and a large message has 46 key shares. Now the pair's longest recent train sets the rows.
- **One pool.** An office had 5% of its memory for its own stock, which is about four recipients' worth, and 15% for its peers'. Now either may take up to 15 of the same 20.
- **What failed.** A fault test killed 36 of 120 relays. No plan then had a key share for each of the wider stock's rows, so none was spent. A plan now takes as many rows as fit.
  With that fix, the first two seeds gave the same figures again.

| other work | its gain | in the mission |
| --- | --- | --- |
| [The median's commits](median-wait.md) | None. They take 11 of 151 ms, and promises rest on them. | |
| [Compression](compression.md) | A form of 1.7 MB costs 0.23 MB, and 2.85 without it in all three versions. | None: its bytes are random. |
| [Rest](rest.md) | 7.40 to 2.79 MB a day | Not measured alone |
| [Shorter headers](share-headers.md) | 3% of a note, computed. Built, and not kept. | |

Stock needs a few minutes of history. This is p99 over the floor, of the two new seeds together:

| minutes | 0 to 7.5 | to 15 | to 30 | to 60 |
| --- | --- | --- | --- | --- |
| 0.5 | 1.38 | 1.31 | 1.40 | 1.40 |
| now | 1.30 | 1.23 | 1.27 | 1.22 |

## The slowest hundredth

Means in ms, of the two new seeds. The ideal sender adds only the shares' bytes to the floor, and has no stock.

| | messages | floor | ideal sender | now |
| --- | --- | --- | --- | --- |
| over 256 KB, after a pair's twelfth message | 173 | 1,945 | 2,592 | 2,238 |
| over 256 KB, before that or after ten silent minutes | 138 | 2,005 | 2,658 | 2,834 |
| smaller, and mostly queued behind a large one | 102 | 1,794 | 2,585 | 2,560 |

So the tail is time on a thin uplink. A file with no stock takes 1.41 times its floor: 653 ms for key shares and headers, and 176 for detours, round trips and mail that overtakes it.
A regular's takes 1.15. What is left to gain is stock for pairs that seldom write, and that costs more than it saves.

## The median

Messages between p45 and p55, as means in ms:

| seed | floor | the shares' bytes, were there no stock | detours and all else, less what stock saves | wait |
| --- | --- | --- | --- | --- |
| 3421 | 44 | 14 | 64 | 122 |
| 3422 | 78 | 20 | 11 | 109 |

A plan needs more operators than a region has, so local mail goes abroad and back. With 62 offices there are two countries, and their places decide the ratio. It fell by 9 to 17%
since 0.5. The same fall from the 2.13 of real processes at full size would give 1.8 to 1.9, so we expect a miss there.

## Bytes

Stock adds 0.02 to 0.03. Doubling the price of a kilobyte takes 0.03 off again: 1.645 on seed 3421, at the same p99. **We left it.** It takes 7% more frames, and at ten times the load 11%,
where a hub's processor binds. It also lengthens the median of bursts, bulletins and field links by 1 to 2%, and by 4% at ten times the load.

## What else was tried

On seed 3411, each against the first row.

| | p50 | p99 | tail | bytes a byte | frames a message |
| --- | --- | --- | --- | --- | --- |
| before this page's changes | 1.722 | 1.298 | 1.276 | 1.676 | 114 |
| rows for 100 KB | 1.680 | 1.290 | 1.268 | 1.673 | 114 |
| rows for 2 MB | 1.678 | 1.248 | 1.250 | 1.674 | 116 |
| 15% of memory for its own stock, taken from receiving | 1.683 | 1.268 | 1.242 | 1.685 | 113 |
| that, after 3 bursts and with twice the allowance | 1.685 | 1.289 | 1.257 | 1.703 | 113 |
| rows for 2 MB, and 15% | 1.586 | 1.225 | 1.212 | 1.683 | 115 |
| rows for 2 MB, with 12% for its own and 8% for its peers' | 1.604 | 1.232 | 1.221 | 1.681 | 116 |
| that, with half the allowance | 1.592 | 1.226 | 1.223 | 1.675 | 116 |
| a kilobyte at twice the price | 1.770 | 1.299 | 1.273 | 1.642 | 121 |
| a link's time at twice the price | 1.761 | 1.298 | 1.277 | 1.654 | 118 |
| no reserve above 256 KB | 1.720 | 1.308 | 1.283 | 1.662 | 114 |

Rows for 2 MB cost a pair that sends only 4 KB notes 6.6% more bytes, and the longest train's rows cost it nothing. A fixed 8% would halve what a country office can hold.
[Runs of 1,000 s](plans-with-stock.md) had found that no rule moves p99 by 1%. They tried neither so many rows nor more memory.

## Other traffic

Before this page's changes, then after. Seed 3423, with 24 offices, 240 relays and 900 s. No percentile here is over 1 ms longer. **Bytes rise by up to 1.1%.**

| | p50 | p99 | bytes a byte | first contacts' mean, ms |
| --- | --- | --- | --- | --- |
| `bursts` | 1.918, 1.905 | 1.008, 0.961 | 1.686, 1.695 | 300, 300 |
| `long-bursts` | 2.828, 2.828 | 1.488, 1.488 | 1.562, 1.562 | 1,961, 1,961 |
| `bulletins` | 1.937, 1.936 | 1.161, 1.161 | 1.665, 1.673 | 296, 296 |
| `field-links` | 1.824, 1.798 | 1.322, 1.317 | 1.697, 1.711 | 821, 824 |
| `thin-links` | 1.966, 1.965 | 1.011, 1.006 | 1.694, 1.712 | 869, 869 |
| `regular-files` | 1.163, 1.089 | 1.175, 1.097 | 1.395, 1.403 | 5,711, 5,711 |
| `operator-crash` | 1.893, 1.895 | 1.293, 1.211 | 1.707, 1.716 | 288, 288 |
| `blips` | 3.037, 3.038 | 1.089, 1.088 | 2.276, 2.284 | 294, 294 |
| the hour of seed 3421, with `--unknown-rates` | 2.206, 2.137 | 1.287, 1.231 | 1.675, 1.683 | 368, 368 |

## Ten times the load and the links

No path is then thin enough for stock, and the floor's p99 is a satellite's delay. Simulated with 150 offices on seed 3412, p99 over the floor is 2.56 from 15 to 30 s.
From 60 to 120 s it is **1.43**, as in 0.5, against 1.76 for `baseline`.

Half of that slowest hundredth is first contacts over a satellite, which take 1,040 ms against a floor of 370. The challenge needs three trips, and
[a right answer rests on it](runs.md). A fifth is first contacts on land, and a quarter other satellite mail, with about 150 ms beyond its floor. The median waits 134 ms: 46 of floor,
3 for the shares' bytes and 85 for the rest, which is mostly detours.

While first contacts over a satellite are more than 1% of the mail, they are p99. We first took that for the whole cause. The record of
[ten minutes at full size on many machines](zone-outage-at-scale.md) shows that they fade, and that headquarters' mail then sets p99:

| minute; the other six ranged from 2.4 to 19.7 | 1 | 2 | 4 | 10 |
| --- | --- | --- | --- | --- |
| first contacts over a satellite, % of the mail | 1.22 | 0.68 | 0.46 | 0.32 |
| p99 over the floor | 2.94 | 2.08 | 2.15 | 2.13 |
| without first contacts | 2.02 | 1.78 | 2.04 | 2.09 |
| without headquarters' mail | 2.99 | 2.42 | 1.73 | 1.63 |
