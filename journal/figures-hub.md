# The hub and the mission on a quiet machine

**An overloaded hub no longer collapses in these runs, and nearly every target for speed is missed.** At ten times the mission a hub now reads all its mail, where it read 59%, but
its p99 is 24 times the floor. The mission's waits and CPU have not moved, in memory or on one disk. No run breached a promise.

## Method

Each of two sets had a virtual AMD EPYC machine of 32 cores to itself. Start and end ran in turn, three times, with no warm-up and a new seed for each turn. Every run is below, in the order of its seed.
Offices have default settings, so key ahead is off at the start and on at the end. Folders are in `/dev/shm` unless a table says otherwise.

    CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release -p splitmesh-lab
    workloads/measure.py CASE OPTIONS --seed N --scratch /dev/shm

| set | seeds | start | end |
| --- | --- | --- | --- |
| the hub | 60711 to 60713 | 86728f58 with the lab of e6fe5791 | 7c664bc8 with [the window of work](window-of-work.md), which became eba1d710. It lacks the work on syncs and on plans with stock. |
| the mission and members | 60821 to 60823 | the same | bc99ff08 |

Later commits were not measured. For want of time, most runs are shorter than their case's default.

## The hub

### Its part of ten times the mission

`hub-part --drain-s 15`: 3,000 offices and about 1,530 messages a second, for 40 s.

| | start | end |
| --- | --- | --- |
| read, of 61,286; 61,432; 60,607 | 36,028; 34,908; 36,070 | all |
| p50, s | 33.7; 34.1; 23.9 | 3.1; 2.4; 1.8 |
| p99, s | unread | 11.1; 8.5; 4.3 |
| p99 over the floor | unread | 31.6; 24.2; 18.1 |
| p99 of inbound mail in the last quarter, s | unread | 9.7; 9.0; 4.3 |
| the same, outbound | 4.9; 4.1; unread | 0.54; 0.54; 0.52 |
| the hub's CPU for a message that was read, µs | 4,978; 4,902; 4,746 | 2,537; 2,546; 2,506 |
| its peak memory, MB | 485; 475; 560 | 418; 415; 407 |
| idle cores | 5.9; 6.7; 6.3 | 5.6; 5.9; 6.1 |

Inbound mail still queues for seconds, while outbound mail does not. The hub takes under four cores, on a machine that is four fifths full. These runs do not show whether the window,
one of the hub's threads or the wait for a core binds. `--own-cores` would tell the last from the others.

### A crowd

`overload-crowd --once --mixed`, with `--rate=800 --seconds 15` and `--rate=5000 --seconds 30`: 3,000 senders write the mission's sizes to a hub on one core. The case's own notes of 4 KB were not run.
An overload case stops with its traffic, so it leaves mail unread, and does not show that the backlog drains.

| offered a second | | start | end |
| --- | --- | --- | --- |
| 800 | read a second, first third | 502; 556; 486 | 549; 530; 558 |
| | second third | 422; 392; 398 | 660; 609; 586 |
| | last third | 334; 352; 362 | 633; 602; 632 |
| | read, of 12,108; 12,048; 11,908 | 6,433; 6,650; 6,439 | 9,468; 8,944; 9,109 |
| | peak memory, MB | 251; 251; 250 | 259; 257; 262 |
| 5,000 | read a second, first third | 360; 414; 390 | 634; 526; 512 |
| | second third | 368; 384; 363 | 877; 721; 765 |
| | last third | 508; 585; 583 | 1,022; 832; 802 |
| | read, of 150,741; 150,255; 150,234 | 12,849; 14,326; 13,986 | 26,561; 21,937; 21,632 |
| | peak memory, MB | 303; 301; 304 | 325; 317; 323 |

After the first third, the end reads 1.6 to 1.7 times what the start does, and more at 5,000 than at 800. We chose 800 as a guess at the hub's best, and neither build held it.
**So the best rate was not found.** The start too reads more at 5,000 than at 800, so that ratio says nothing about the target.

### A roll call

`roll-call --seconds 20 --drain-s 25`. All of 14,044, 14,276 and 13,988 messages were read.

| | start | end |
| --- | --- | --- |
| p50, s | 10.4; 10.3; 10.5 | 9.9; 10.5; 10.6 |
| p99, s | 11.4; 11.3; 11.5 | 10.8; 11.4; 11.4 |
| p99 over the floor | 2.74; 2.70; 2.75 | 2.61; 2.73; 2.73 |

### CPU

`hub-cpu` and `hub-cpu-notes`, with `--seconds 12 --drain-s 10`. Every message was read.

| sizes | | start | end |
| --- | --- | --- | --- |
| the mission's | the hub, µs a message | 3,495; 3,496; 3,271 | 3,295; 3,235; 3,242 |
| | all nodes, ms a message | 17.7; 16.2; 15.4 | 16.6; 16.4; 16.3 |
| | p99, ms | 206; 829; 207 | 179; 199; 220 |
| 4 KB | the hub, µs a message | 2,472; 2,349; 2,306 | 1,685; 1,563; 1,629 |
| | all nodes, ms a message | 11.7; 10.9; 10.5 | 10.7; 10.3; 10.1 |
| | p99, ms | 19.6; 17.6; 17.7 | 19.2; 18.6; 17.5 |

A note takes 0.69 of its CPU at the start. [A busy machine with 100 senders](hub-wake-ups.md) had shown 0.58.

## The mission

`mission --seconds 40 --drain-s 25`, with 3,000 offices and 600 relays. All of 22,313, 21,802 and 22,387 messages were read. Waits are those of the second half, unless a row says otherwise.
**40 s is not the steady state.** Stock goes only to an office that is often written to, so these runs cannot show what key ahead gains in 15 minutes.

| folders in memory | start | end |
| --- | --- | --- |
| p50 over the floor | 2.21; 2.12; 2.10 | 2.18; 2.12; 2.08 |
| p99 over the floor | 1.43; 1.43; 1.37 | 1.39; 1.43; 1.37 |
| the same, of the whole run | 1.45; 1.40; 1.39 | 1.41; 1.39; 1.39 |
| p99 to `accepted` in the whole run, ms | 39; 16; 12 | 15; 16; 13 |
| uplink bytes a byte | 1.670; 1.664; 1.672 | 1.685; 1.679; 1.687 |
| syncs a message | 22.7; 23.2; 23.0 | 21.4; 21.7; 21.6 |
| CPU a message, ms | 38.9; 36.3; 34.1 | 37.0; 36.7; 36.0 |
| the hub's CPU for each of its messages, µs | 7,728; 7,714; 7,262 | 7,085; 6,734; 6,537 |

| all folders on one ext4 disk | start | end |
| --- | --- | --- |
| p50 over the floor | 17.8; 10.0; 7.9 | 13.6; 6.2; 7.2 |
| p99 over the floor | 10.6; 5.2; 3.4 | 9.7; 4.6; 4.2 |
| the same, of the whole run | 11.2; 6.6; 6.9 | 12.2; 4.1; 4.6 |
| p99 to `accepted` in the whole run, ms | 5,628; 3,712; 3,869 | 4,261; 1,860; 2,715 |
| uplink bytes a byte | 1.691; 1.687; 1.691 | 1.700; 1.692; 1.701 |
| syncs a message | 14.7; 17.0; 17.5 | 14.7; 16.9; 16.3 |
| CPU a message, ms | 47.1; 47.9; 46.2 | 47.1; 45.5; 46.2 |
| the hub's CPU for each of its messages, µs | 4,048; 4,636; 4,361 | 3,701; 4,603; 4,508 |

Bytes are worse in every pair, by 0.9% in memory. On the disk, the ranges of the waits overlap. It has fewer syncs than memory, probably because more work shares each slow one.

In this set's turns, the machine's cores waited 99, 3 and 1 s for their host at the start, and 25, 5 and 52 s at the end. In the hub's set they never waited over 4 s.

## Members

### Three on a full link

`overload-link --once --members 3 --mixed --relays 120 --rate=400 --seconds 21`. The link binds here. Members that are short of processors, where [earlier runs](window-of-work.md) may show a loss, were not measured.

| | start | end |
| --- | --- | --- |
| read a second, first third | 45; 61; 53 | 66; 66; 68 |
| second third | 57; 60; 78 | 72; 73; 85 |
| last third | 53; 40; 51 | 66; 71; 69 |
| read, of 8,371; 8,520; 8,460 | 1,085; 1,128; 1,274 | 1,426; 1,488; 1,553 |
| a member's peak memory, MB | 100; 103; 89 | 82; 86; 78 |

### Six lose a zone

`zone-outage --offices 300 --relays 120 --load 20 --links 20 --seconds 60 --drain-s 20`, of the end alone. That is 4.0 million messages an hour, a fifth of the target, and takes about 21 cores.
No larger size was tried. The leader's zone and an operator are dark from 24 s to 48 s, and one member returns empty. All of 66,312, 66,434 and 66,399 messages were read.

| | end |
| --- | --- |
| longest stall, s | 2.5; 4.5; 2.0 |
| longest wait to `accepted`, s | 1.05; 1.07; 0.92 |
| p99 over the floor, without the 10 s after each fault | 2.83; 2.90; 2.79 |
| p99 from 0 s, ms | 992; 993; 995 |
| from 10 s | 935; 947; 632 |
| from 20 s | 1,302; 1,243; 1,267 |
| from 30 s | 581; 849; 565 |
| from 40 s | 571; 701; 557 |
| from 50 s | 577; 578; 543 |

p99 is no better before the fault than in the dark, so the outage is not what misses that target.

## The targets

Figures are medians.

| measure | start | end | target | verdict |
| --- | --- | --- | --- | --- |
| 3,000 senders offer five times its best: read a second | 473 | 784 | 0.9 of its best, within `memory_mb` | **Not shown.** The rate does not fall, but the best was not found. |
| `hub-part`: p99 over the floor | 41% unread | 24.2 | 1.5 | **Missed** |
| A hub's CPU over the start's: the mission's sizes; 4 KB | | 0.93; 0.69 | 0.43; 0.42 | **Missed** |
| A roll call: p99 over the floor | 2.74 | 2.73 | 1.8 | **Missed** |
| The mission on one disk: p99 over the floor | 5.2 | 4.6 | 1.45 in every run | **Missed** |
| The same: syncs a message | 17.0 | 16.3 | 9 | **Missed** |
| The network's CPU over the start's, in the shaped mission | | 1.01 | 0.6, which is 0.9 of `baseline`'s | **Missed** |
| The mission in memory: p99; p50 over the floor | 1.43; 2.12 | 1.39; 2.12 | 1.2; 1.7 | **Missed** in 40 s. The steady state was not run. |
| The same: uplink bytes a byte | 1.670 | 1.685 | 1.65 | The same |
| A zone's loss at 20 million an hour, for 10 minutes | | | | **Not run** |
| At 4 million for a minute: breaches; unread; longest stall, s | | 0; 0; 2.5 | 0; 0; 10 | Met at this size |
| The same: p99 over the floor | | 2.83 | 1.5 | **Missed** |
| The leader falls silent: longest wait to `accepted`, s | | 1.05 | 1 | **Missed** in two runs of three. The leader went with its zone, and the load was not set from the survivors' best. |

Not measured here: both comparisons with NATS; two, six and twelve members over three, and p50 to `accepted` between zones ([smaller runs](members-add-up.md));
[a lone note's bytes](share-headers.md); and [an idle office's](rest.md).
