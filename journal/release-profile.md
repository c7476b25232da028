# One release profile

**Decision.** Thin LTO with 16 codegen units, for users, packages and published figures alike. It builds in under three minutes, and takes 7% more CPU than fat LTO.

**The problem.** The README's first command built for over nine minutes on 32 cores, six of them in fat LTO on one core. So everyone who measured turned LTO off,
and the published figures were of a program that no user ran. Fat LTO had been chosen for [5% of a relay's wake-up](cpu.md), on a far smaller program. Thin LTO had never been tried.

## Method

`aee0668b` with rustc 1.95, on a virtual AMD EPYC of 32 cores that ran nothing else. `CARGO_PROFILE_RELEASE_LTO` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS` chose the profile.

    cargo build --release --bin splitmesh    # into an empty folder, with the crates fetched
    workloads/measure.py mission --seed N --seconds 40 --drain-s 25 --scratch /dev/shm --lab BUILD/splitmesh-lab

Seeds 91001 to 91003 had a turn each, and each turn began with another profile. All mail was read, with no breach. No run was left out.
"None" is cargo's default, `lto = false`, which still optimises across the units of one crate.

Fat was built once, with the lab beside it. Its last six minutes, on two cores, overlapped the first build of each other profile. An earlier build, by itself, had taken 562 s.

| | fat, 1 unit | thin, 16 units | none, 16 units |
| --- | --- | --- | --- |
| cold build, s | **570** | 159; 136; 128 | 140; 125; 116 |
| its CPU, s | 1,731 with the lab | 1,675; 1,569; 1,438 | 1,442; 1,305; 1,213 |
| code, MB | 33.9 | 41.0 | 38.4 |
| CPU a message, ms | 34.3; 33.9; 33.1 | 36.0; 37.2; 35.3 | 38.9; 38.8; 38.7 |
| of that, relays | 13.0; 12.9; 12.6 | 13.6; 14.2; 13.5 | 14.9; 14.9; 14.8 |
| of that, offices but headquarters | 19.6; 19.2; 18.8 | 20.4; 21.1; 20.0 | 22.0; 21.9; 21.8 |
| headquarters, for each of its own messages, ms | 6.51; 6.43; 6.16 | 7.07; 7.02; 6.74 | 7.40; 7.21; 7.36 |
| idle cores | 11.9; 12.4; 12.7 | 10.8; 10.5; 11.4 | 9.3; 9.7; 9.5 |
| p50, ms | 180; 178; 179 | 180; 178; 179 | 181; 179; 179 |
| p50 over the floor | 2.217; 2.174; 2.231 | 2.212; 2.174; 2.237 | 2.221; 2.191; 2.238 |
| p99, ms | 1,438; 1,421; 1,561 | 1,442; 1,420; 1,564 | 1,440; 1,428; 1,565 |
| p99 over the floor | 1.389; 1.337; 1.436 | 1.393; 1.336; 1.438 | 1.391; 1.343; 1.439 |
| longest stall, s | 2.97; 2.62; 2.48 | 3.05; 2.62; 2.47 | 2.97; 2.73; 2.39 |

The floors are 81, 82 and 80 ms at p50, and 1,035, 1,063 and 1,087 ms at p99. Waits are those of each run's second half.

## What it shows

- Waits are the same within 1%, since the links set them.
- CPU is not. In the mean, thin takes 7% more than fat, and none 15% more. No two ranges overlap.
- **A wrong guess:** that LTO was worth about 5%. It is worth 13%, so the figures that were published without it overstated what users' builds took.
- Thin costs 12 to 19 s of build over none, and wins back half of fat's gain.
- Fat's further 7% costs every first build seven minutes. Keeping it for packages alone would bring back two programs, of which only one is measured.

A figure from this profile reads about 7% better in CPU than an earlier one of the same code. To compare with an earlier commit, build both with the same two variables.

## Thin LTO with one codegen unit

Thin left room under the four minutes, so fewer units were tried, on another machine of the same kind. Seeds 91004 to 91006 ran in turn, with 16 units first. All mail was read, with no breach.

| | thin, 16 units | thin, 1 unit |
| --- | --- | --- |
| cold build, s | not timed here | **295**, once |
| code, MB | 41.0 | 35.6 |
| CPU a message, ms | 39.6; 41.6; 40.0 | 38.8; 39.4; 38.7 |
| of that, relays | 15.0; 15.5; 15.1 | 14.8; 14.9; 14.7 |
| of that, offices but headquarters | 22.7; 24.0; 22.8 | 22.0; 22.6; 22.0 |
| headquarters, for each of its own messages, ms | 7.24; 7.60; 7.37 | 7.24; 7.24; 7.14 |
| p50, ms | 171; 169; 160 | 170; 168; 160 |
| p50 over the floor | 2.103; 2.079; 1.998 | 2.094; 2.064; 2.001 |
| p99, ms | 1,464; 1,519; 1,417 | 1,464; 1,528; 1,414 |
| p99 over the floor | 1.359; 1.357; 1.492 | 1.360; 1.366; 1.488 |

One unit saves 2 to 5% of CPU, and misses the four minutes. Counts between 1 and 16 were not tried.
The same profile took 12% more CPU here than above, on other seeds and a busier host. So only runs in turn on one machine compare.
