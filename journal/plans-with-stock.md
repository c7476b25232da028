# Plans that know the stock

**Result.** Regular mail on a thin path waits 19 to 25% less than with no stock, and 7 to 13% less than with 0.5's. The mission's p99 falls by only 3 to 7%,
and its p50 by 4 to 6%. The targets (p99 1.2 times the floor, p50 1.7, 1.65 bytes a byte) are **missed**.

## The problem

A plan was chosen as if there were no stock, and the stock swapped in. So stock saved time on the uplink, but no detour. An arithmetic model promised
p99 1.22 and p50 1.46 from putting stock on far lanes and fresh shares on near ones.

Now the stock's lanes are a class of the program that must be used, and the search for a width prices them as bytes with no delay. That took about
340 lines and removed 180.

## Figures

All are from the simulator, with 62 offices, 600 relays and 1,000 s of the mission. Waits are those of the second half, about 5,800 messages. Bytes
are for the whole run, so the stock still unspent at its end counts in full. The machine was shared, and a longer or larger run did not fit. So **none of this
is the steady state at full size**. The build had no link-time optimisation, which changes nothing in a simulation. "Tail" is the sum of the
waits from p98 to p99.5, over the floor's. It is steadier than p99. "Regular" is a path of up to 16 Mbit/s, from a pair's thirteenth message on.

    workloads/mission.py w --seed 3403 --offices 62 --seconds 1000
    splitmesh-lab sim w --out o --seed 1 --observe 50 --idle-s 0 [--key-ahead false]

| seed | stock | p50 | p99 | tail | bytes a byte | regular mail: median, mean in ms |
| --- | --- | --- | --- | --- | --- | --- |
| 3402, tuned on | none | 2.322 | 1.394 | 1.440 | 1.655 | 204, 278 |
| | as in 0.5, unmasked | 2.256 | 1.357 | 1.391 | 1.678 | 187, 244 |
| | **masked, and planned for** | 2.212 | 1.353 | 1.386 | 1.684 | 177, 226 |
| 3403 | none | 1.789 | 1.432 | 1.450 | 1.653 | 177, 301 |
| | as in 0.5 | 1.707 | 1.343 | 1.364 | 1.681 | 148, 262 |
| | **now** | 1.688 | 1.334 | 1.363 | 1.686 | 142, 231 |
| 3404 | none | 2.387 | 1.478 | 1.446 | 1.642 | 171, 267 |
| | as in 0.5 | 2.329 | 1.420 | 1.370 | 1.664 | 150, 232 |
| | **now** | 2.297 | 1.420 | 1.367 | 1.670 | 145, 201 |

## What else was tried

On seed 3402. The first row is the base, and each other differs from it as it says.

| | p50 | p99 | tail | bytes a byte |
| --- | --- | --- | --- | --- |
| stock on paths to 16 Mbit/s, after 6 bursts, up to 12 K columns | 2.213 | 1.353 | 1.390 | 1.684 |
| memory left for three full stocks (kept) | 2.212 | 1.353 | 1.386 | 1.684 |
| stock's bytes priced without the link's time, as in the model | 2.197 | 1.343 | 1.391 | 1.703 |
| that, at all rates | 2.110 | 1.342 | 1.386 | 1.750 |
| that price, after 2 bursts, with four times the allowance and 16 K columns | 2.206 | 1.357 | 1.396 | 1.745 |
| paths to 25 Mbit/s | 2.186 | 1.351 | 1.384 | 1.709 |
| to 25 Mbit/s, after 3 bursts | 2.175 | 1.357 | 1.382 | 1.723 |
| to 25 Mbit/s, with the rows of a plan for 60 KB | 2.167 | 1.341 | 1.384 | 1.712 |
| to 25 Mbit/s, with a kilobyte at twice the price | 2.211 | 1.355 | 1.385 | 1.675 |
| all rates | 2.164 | 1.351 | 1.384 | 1.723 |

No rule moves p99 by 1%, so we kept the one that sends seldom used links no stock. A dearer kilobyte saves 0.03 bytes a byte with or without stock,
at the same p99. It takes 7% more frames, which hubs pay for, so it was left.

## Why the model was wrong

- **The tail is mail between offices that seldom write.** Of the slowest 2%, 59 to 70% are among their pair's first eight messages. A large one takes
  about 1.35 times its floor, against 1.16 with stock. A first contact over a satellite takes 988 ms, against a floor of 341. Stock cannot be there in time for
  those. A longer run would have fewer of them, and a larger network more.
- **More stock made the tail worse.** A field office has 2 MB for its own. Lukewarm pairs filled it, and the busiest pair got none: its 174th
  message took 1,412 ms, as with no stock, and 1,207 under a stingier rule. Hence the memory that is left for regulars.
- **The median still takes the detour.** A region has few relays, so a plan on them alone has a small `k`, and costs bytes. One 4 KB note fell from
  164 ms to 43. At 20 KB the same prices chose the far lanes.

## Other traffic

Without stock, then with it. Seed 3405, 24 offices, 240 relays and 300 s, so these are rough. No wait is longer. Bytes rise by up to 2.6%.

| | p50 | p99 | bytes a byte |
| --- | --- | --- | --- |
| `bursts` | 1.690, 1.630 | 1.429, 1.429 | 1.683, 1.708 |
| `long-bursts` | 3.713, 3.713 | 1.515, 1.515 | 1.572, 1.572 |
| `bulletins` | 1.846, 1.800 | 1.381, 1.381 | 1.700, 1.724 |
| `field-links` | 1.776, 1.703 | 1.788, 1.788 | 1.664, 1.708 |
| `regular-files`, the whole run | 1.35, 1.17 | 1.36, 1.36 | 1.38, 1.39 |
| the mission of seed 3403, with `--unknown-rates` | 1.803, 1.694 | 1.432, 1.335 | 1.664, 1.702 |
