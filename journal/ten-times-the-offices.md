# Ten times the offices

**The question.** With 30,000 offices and 6,000 relays, does any node pay for more than its own mail? [0.2 said no](figures-0.2.md#the-simulator), but since then came quorums, the anchor and rest. It also measured only offices, and with no churn.

**The answer.** Mail costs and waits the same at ten times the size. Four things grow with the network, besides one idle figure that we cannot explain, and none was changed: each fix is a new mechanism, or changes what a quorum rests on.

| what grows | with | at ten times the size |
| --- | --- | --- |
| An idle office's bytes | the relays that change in an hour | 14 MB a day, for 3 (simulated, on 600 relays) |
| A relay's links to its own operator's relays | that operator's size | 499, for 49 |
| A relay's bytes for churn | the changes, times that size | about 80 kbit/s, for 1.7 (extrapolated) |
| Every node's copy of the roster | offices and relays | 23 to 26 MiB more memory, and 3 MB written for each revocation (measured) |

Every figure is one run of 7a617e75, built for release without LTO, on a machine with a load of 100 to 300 on 32 cores. So real nodes' times are CPU times.

## Mail, simulated

```sh
workloads/mission.py W --seed 571 --offices 30000 --relays 6000 --seconds 4 --links 10 --churn 0
splitmesh-lab sim W --out OUT --seed 1 --observe 10 --idle-s 30 --office-links 60 --drain-s 30
```

The runs with 240 links have `--seconds 20` and `--idle-s 60`. Six relays jam, and hubs have 600 links. All mail was read, with no breach.

| offices | 3,000 | 9,000 | 3,000 | 30,000 |
| --- | --- | --- | --- | --- |
| an ordinary office's links | 240 | 240 | 60 | 60 |
| messages | 10,987 | 33,440 | 2,214 | 22,291 |
| p50 and p99, ms | 130; 607 | 134; 520 | 179; 986 | 200; 1,028 |
| uplink bytes a byte | 1.74 | 1.77 | 3.11 | 3.10 |
| an office's mean links | 252 | 252 | 78 | 78 |
| its mean KB up, and frames | 629; 461 | 633; 431 | 226; 82 | 224; 73 |
| headquarters' bytes up, for each that it sends | 1.74 | 1.76 | | |
| a relay's links: mean, and most | 1,348; 3,092 | 1,445; **5,017** | 478; 2,185 | **933**; **3,313** |
| its MB up: mean, and most | 3.2; 9.7 | 4.3; 15 | 1.2; 7.8 | **2.0**; **28** |
| idle bit/s of the median office, up and down | 257; 319 | 112; 131 | 99; 111 | **515**; **727** |
| of the median relay, up | 2,361 | 1,900 | 1,574 | 1,534 |
| to simulate: core-minutes, and GB | 4; 3.2 | 15; 10 | 1; 1.4 | 57; 24 |

The idle rows begin 30 s after the mail, while offices still go to rest, so they are higher than a settled office's 100 bit/s.
The 1,200 bit/s at 30,000 offices is **not explained**. We guessed at the anchor's links, below, but with 200 offices and 1,800 relays those made no difference.

**The default 240 links did not fit at 30,000 offices.** They would need about 40 GB, by the 3.4 KB that a simulated link takes. A first try with 72 links and 10 s of mail passed the 25 GB that we had, and gave no figures.
The simulator's nodes share one roster, so it says nothing of a node's memory. Its processors are free, so it does not say that one headquarters could take that mail: [it cannot](../docs/known-issues.md#what-is-slow).

A relay's mean links grow by just its siblings: 100 more at three times the size, and 450 at ten. Its mean bytes grow by a third and by two thirds. We take that for more lanes of two relays, since offices of different cohorts share fewer, and did not count them.

## An anchor must link to every relay

At 9,000 and 30,000 offices, the simulator's set-up ran into its limit of 120 s, where 3,000 take 9 s. The lab gives every hub 600 links, the anchor too. A relay that has no link to the anchor never sees the rules there.

| 400 offices and 1,800 relays: the anchor's links | offices that say "a quorum of relays shows it, but not yet the anchor" | set-up |
| --- | --- | --- |
| 600 | 58, after two minutes | cut off |
| all | 0 | 7 s |

Those offices send mail, but cannot publish a change. The three that we looked at also said that the anchor does not vouch for them, so it would not carry them through an outage. The guide gives headquarters `--links all`, which is right, and means 6,000 links.
With 60 links for each office, it was 138 of 200, and again none. So the runs above have an anchor that is linked to too few.

## Churn, simulated

Every node takes every change of a relay, and 5% of the relays change each hour. These runs have 30 offices, no jammers and one note at the end: `mission.py --seed 572 --load 0.0000001`, with the rows of time 0 taken out of `faults.csv`.

| relays | 600 | 600 | 1,800 | 600 |
| --- | --- | --- | --- | --- |
| `--churn`, and `--seconds` | 0; 1,200 | 0.05; 1,200 | 0.05; 300 | 0.5; 1,200 |
| changes an hour, as drawn | 0 | 18 | 96 | 264 |
| the median office, bit/s up and down | 47; 130 | 93; 188 | 269; 393 | 555; 757 |
| that is, MB a day | 1.9 | 3.0 | 7.1 | 14.2 |
| the median relay, bit/s up | 1,263 | 2,282 | 10,826 | 15,411 |
| KB for one change: an office, both ways | | 2.6 | 2.3 | 1.9 |
| a relay, up | | 25 | 45 | 24 |

The last column has about the changes of 6,000 relays, since those were too slow to simulate for minutes. The simulator has no TCP keepalives, which real links add.

An update has about 200 bytes, so an office pays ten times what it must. We think that the rest is pings, since a relay whose lead has changed stops beating, and did not count the frames.
A relay asks its siblings whether they hold the new lists. A line through its two figures gives 115 KB a change with 499 siblings, or 77 kbit/s at 300 changes an hour. That grows as the square of the network, but is a small part of a relay's mail.
It also counts its side again at each sibling's pong. That was the largest item in one profile of the simulator's set-up at 6,000 relays, with a sixth of the time.

## Real nodes that hold the roster

```sh
cargo build --release -p splitmesh -p splitmesh-lab --bins --example large_roster
target/release/examples/large_roster target/release/splitmesh --relays 6000 --offices 30000
```

One relay, headquarters and one field office run, and no other relay answers. So these figures leave out links and mail. Each change is the mean of five, less the same time with none.

| offices | 3,000 | 9,000 | 30,000 |
| --- | --- | --- | --- |
| the roster's file, MB | 0.29 | 0.88 | 2.98 |
| CPU until it listens, ms: relay, headquarters, office | 19; 45; 40 | 48; 78; 65 | 158; 198; 196 |
| its own memory then, MiB | 4.5; 5.2; 5.2 | 10; 10; 10 | 31; 28; 28 |
| peak resident size after ten changes, MiB | 36; 47; 46 | 44; 58; 55 | 70; 83; 82 |
| a relay is replaced: CPU, ms | 5; 29; 26 | 9; 61; 39 | 16; 165; 151 |
| an office is revoked: CPU, ms | 6; 47; 42 | 15; 97; 102 | 38; 315; 315 |
| and each node writes, MB | 0.3 | 0.9 | 3.0 |
| `splitmesh plan` for 4 KB or 2 MB, with 240, 600 or all links: CPU, ms | under 10 | up to 10 | 10 to 30 |

A replaced relay adds 0.3 KB to the file. Whatever the delegate signs has it written afresh.

The offices' CPU for a change is an upper bound. We first took it for work on each office of the roster. A profile of the field office had two thirds in the dialler, which walks the 5,999 relays that do not answer, and next to nothing in the roster.

**Against the limits.** 30,000 offices are an eighth of [the roster's](../docs/internals/roster.md#limits) 250,000, and 500 slots an eighth of an operator's 4,096. The file has 3 MB of 256 MiB. The packaged services may open 65,536 files.
Of [the tables that can fill](../docs/internals/limits.md), one follows the number of offices: a file's pieces times its recipients may be 16,384, so no one file goes to all 30,000. That is from reading.
A field office of the mission peaks at 51 MB. With 23 MiB more for the roster it would miss the target of 64, which is extrapolated.

## What could be done

None was built.

- **Tell offices of changed relays in batches,** or only of the slots that they use. Voters and plans rest on one roster for all, so that needs an argument for R24.
- **Leave leads out of what a beat must keep true,** if the guess above is right.
- **More operators, and not larger ones.** That costs nothing in code: a relay's siblings follow its operator's size alone.
