# The planner: counting for the width, a linear program for the flow

## The problem

The planner runs for every message, on the sender's path, and decides both the wait and the bytes. The budget is 10 ms of
CPU a message across all nodes. In prototypes `microlp` took 0.2 ms over 12 classes, 4 ms over 120 lanes and 70 ms over
600, so a program over lanes was out. A cache helps little by itself: a field office plans about 50 messages in a
five-minute run, of many sizes and to many recipients.

All figures are from `crates/flow/examples/model`, which plays `mission.py`'s traffic (3,000 offices, 300 s) through the
real planner and a model of the links. It has no disks, processors, control frames or first contacts. Times are from a
shared 32-core AMD EPYC under load, so only those in one table compare.

## What was chosen

- **One share a slot.** The sums over the 26 and the 6 largest flows become constants, the exact check becomes counting,
  and the ledger needs nothing but a list of lanes. Clarabel, on the whole program with any flow on each relay, agrees on
  which of 60 random lopsided fleets have a plan (`tests/cost.rs`).
- **Lanes are paired before the program.** An owner with `a` of the sender's links and `b` of the recipient's gives
  `min(a, b)` lanes of its own. The spare ends are paired across owners, level by level. Under any cap `t` that leaves
  `min(Σ min(a, t), Σ min(b, t))` lanes, which no pairing can beat, so no plan is missed. A search of every choice of lanes
  agrees on 1,500 small cases.
- **The width and the horizon are not in the program.** The wait is a maximum over the lanes that are *used*, and headers
  cost by the share while a share's size is `1/k`. Neither is linear, and a program for each candidate would take
  milliseconds. So candidates are priced from a table of counts, and one program is solved for the winner.

The price of the last point is that the program has little left to decide on an even fleet: counting has already found a cap
that fits. It earns its place in splitting shares between one relay and two, near and late, and lanes across owners.

## Delay

Seed 102, whose floor is 82 ms at p50 and 1,048 ms at p99.

| planner | p50 ms | p99 ms | uplink bytes per byte | option |
| --- | --- | --- | --- | --- |
| knows both offices' delays, slowest lane first (chosen) | 148 | 1,492 | 1.648 | |
| the same lanes, nearest first | 171 | 1,605 | 1.648 | `--nearest-first` |
| knows no delays | 220 | 1,573 | 1.636 | `--blind` |
| knows the sender's delays only | 158 | 1,495 | 1.643 | `--guess 0` |
| and takes the recipient's own site as 30 ms nearer | 156 | 1,492 | 1.644 | `--guess 30` |

Without delays p50 misses its target of 2.5 times the floor before any disk is counted. The sender's own delays give most
of the gain, so a first contact need not wait for the recipient's.

## Links

Seed 102. Hubs link to every relay in all rows.

| a field office's links | shares | through two relays | uplink bytes per byte | from 1 MB | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 120 | 91 | 5.5 | 1.837 | 1.665 | 159 | 1,845 |
| 180 | 100 | 4.1 | 1.689 | 1.456 | 150 | 1,581 |
| 240, own site first, the rest by a lot for each site | 103 | 2.4 | 1.648 | 1.375 | 148 | 1,492 |
| 360 | 105 | 0.5 | 1.631 | 1.320 | 145 | 1,447 |
| 600 | 106 | 0 | 1.626 | 1.297 | 141 | 1,436 |
| 240, own site first, the rest by one lot for all | 104 | 1.1 | 1.645 | 1.375 | 147 | 1,488 |
| 240, the nearest | 104 | 3.7 | 1.645 | 1.375 | 143 | 1,487 |
| 240, at random | 100 | 9.9 | 1.660 | 1.375 | 155 | 1,498 |

240 is the first row to meet 1.45 from 1 MB. Going to 600 buys 4% of p99. Which 240 matters less than expected.

## Making a miss cheap

Seed 101, variants of `1b9de84` run side by side. All gave the same shares, bytes, p50 and p99.

| variant | misses | median µs, hit | miss | mean µs |
| --- | --- | --- | --- | --- |
| `1b9de84`, not solving again if the cap is already whole: three bands of distance, presolve on | 47% | 40 | 125 | 86 |
| one integer program, in place of rounding the cap | 47% | 45 | 144 | 94 |
| presolve off | 47% | 39 | 103 | 76 |
| and every lane offered, not only an owner's best `cap` | 52% | 45 | 205 | 137 |
| and owners not renumbered | 52% | 45 | 205 | 133 |
| presolve off, two bands of distance (chosen, `faa47cc`) | 39% | 38 | 114 | 71 |

On a quieter machine the result takes 30 µs for a hit and 80 µs for a miss: a mean of 53 µs, or 0.5% of the budget.

## A hub's plans

With every message of 60 s of seed 7003 sent by headquarters, 99% of plans come from the cache. At 410 a second, 30 µs each is 1.2% of its thread.
`58fac76` stopped sorting ends that can pair with nothing, and the plans stayed the same. Medians for a cached plan, three runs each on a busy machine:

| sender | before, µs | after, µs |
| --- | --- | --- |
| all offices | 44, 44, 44 | 35, 34, 34 |
| headquarters | 35, 26, 37 | 21, 31, 30 |

The hub's gain is within the noise. No step is over an eighth of what is left.

## Wrong guesses

- **That misses could be made rare.** Rounding sizes to half octaves cut them from 39% to 35%, and to octaves to 31%. That
  moved the mean time by 3 µs at most, and raised uplink bytes from 1.652 to 1.655 and 1.663. Sizes are not rounded.
- **That numbering owners by their profile would raise the hit rate.** It did not (52% both ways). It stays because the
  solver breaks ties by number, and the lot among like owners is what spreads the load.
- **That the lot could not change the program.** With a few dead relays there are lanes across owners, whose classes name
  two owners, so each seed gave another program: 412 misses in a test of 600 plans. Such lanes are now offered only where
  needed, and their owners take no part in the lot.
- **That operators would be few.** 6,000 operators of one relay each took 3.2 to 4.1 s. Offering no more owners than a plan has
  shares (`719ed72`) made it 0.03 s.

## The model's figures

These come from a model that plays a workload through the real planner, with first-come, first-served access links and no
disks, processors, control frames or first contacts. For real runs see [performance](../docs/performance.md).

```sh
workloads/mission.py w --seed 104
cargo run --release -p splitmesh-flow --example model -- w
```

| message size | first wave | uplink bytes per byte | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 4 KB | 67 | 4.63 | 105 | 711 |
| to 16 KB | 74 | 3.20 | 119 | 750 |
| to 64 KB | 90 | 2.20 | 145 | 783 |
| to 256 KB | 131 | 1.67 | 205 | 1,131 |
| to 1 MB | 192 | 1.44 | 432 | 2,272 |
| from 1 MB | 232 | 1.38 | 1,281 | 4,674 |
| all | 103 | 1.66 | 147 | 1,533 |
| the floor | | 1 | 82 | 1,081 |

On a busy 32-core AMD EPYC, planning takes a median of 30 µs with a cached solution and 81 µs without, which is 41% of
that workload's messages. `splitmesh plan` takes about 20 ms for 6,000 relays.
