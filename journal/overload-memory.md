# What holds an overloaded hub's memory

**Decision.** A hub trims its heap whenever it has grown past three quarters of `memory_mb`, and a member keeps only the sealed copy of a delivery while it is stored.

All runs were on 10 cores of a shared and very busy machine, with data in memory and no link-time optimisation. Each figure is one run. None breached a promise.

## The problem

Overloaded members passed a `memory_mb` of 256, and [the window of work](window-of-work.md) seemed to make them slower and larger.
We sampled the live allocations of a debug build, with their stacks, at each process's peak of resident memory.

| MiB at the peak | three members | a plain hub |
| --- | --- | --- |
| resident | 210 to 214 | 222 |
| **free, in glibc's 15 arenas** | 81 to 119 | 50 |
| the program's own pages | 39 | 38 |
| shares that wait | up to 4 | 105 |
| decoded bodies | 9 to 24 | 5 |
| **the same bodies, sealed** | 9 to 24 | |

So the budget held, and the heap did not. One arena cannot use what another has freed, so their peaks add up, and the trim came only once a minute.

## Options

| option | verdict |
| --- | --- |
| Fewer arenas | Not tried. A hub's threads would then share locks at any load, and this machine could not measure that. |
| A smaller budget for receiving | Not tried. The members used well under it. |
| **Trim near the budget, after growth by a sixteenth of it** | Kept. A hub reads its resident size at most ten times a second. An office with one arena does not look. |
| **Drop a delivery's plain body once it is sealed** | Kept. Only mail that goes on needs it. Its gain was not measured apart. |

## Results

200 senders offer three members 2,000 messages a second, of the mission's sizes. Seeds 41 to 43 last 24 s, with all members on one core of their own. Seeds 16 and 19 last 18 s, with all nodes sharing the cores:

```sh
workloads/measure.py overload-cpu --seed 19 --scratch /dev/shm --once --mixed --offices 201 --members 3 --seconds 18 --rate=2000
```

Each cell has the messages read a second in each third of the run, and the largest member's peak in MB.

| seed | before the window of work | with it | and with this change |
| --- | --- | --- | --- |
| 41 | 565, 777, 796; 258 | 663, 824, 894; 232 | 698, 822, 871; **203** |
| 42 | 728, 923, 793; 248 | 674, 753, 991; 263 | 696, 725, 815; **202** |
| 43 | 723, 1,001, 796; 258 | 679, 951, 881; 331 | 545, 936, 1,068; **203** |
| 19 | 663, 1,337, 1,116; 237 | 983, 1,314, 1,734; 281 | 980, 1,600, 1,791; **203** |
| 16 | 907, 1,571, 1,678; 249 | | 983, 1,964, 1,495; **206** |
| A plain hub on one core, offered 2,500 by 299 senders | | 334, 1,714, 1,305; 240 | 683, 1,527, 1,180; 224 |

**The loss of rate did not show again, and the rise in memory did.** Over seeds 41 to 43 the three builds read 789, 812 and 797 a second, which is within the noise. Seed 42 was 8% slower with the trim, so a small cost is possible.
The first build also lacks this version's other speed work, so this compares builds, and not the window alone. Only there did senders take the members for unreachable.

The mail that was unread when the lab stopped ranged from 5 to 9,107 among the members' runs, and its largest figures were with the window. The case allows no time to drain. We did not find why it varies so.

## What remains

- A member with the default 40 [still passes it](bugs/known-51-overloaded-member-passes-memory.md), with memory that is in use.
- The trim frees only what is free, and not the tops of the arenas. It is no hard bound. 3,000 senders were not run.
