# Runs on many machines

One machine cannot lose power, drop packets or carry ten times the load. These runs used virtual machines (AMD EPYC,
4 GiB a core, Linux 6.1), whose speeds vary by up to a factor of 2. Traffic went through user-space tunnels, one thread
a machine, which took a large part of the CPU and topped out near 47,000 packets a second inward. The command is in
[the manual](../docs/internals/many-machines.md). Memory, disk and each thread's CPU were sampled from `/proc` and the nodes'
folders, every 10 s or every minute.

No checked run broke a promise. They found four faults of speed or memory that smaller runs and the simulator had not.

## Every run

Workloads are `mission.py --seed SEED` with 600 relays. "Machines" is relay hosts + office hosts, with cores each.
Waits are in ms. A seed is used again only to compare or to reproduce.

| # | commit | seed, options | machines | fault | read | p50 | p99 | longest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1624992 | 7101, 600 offices, 60 s | 5 + 7 of 4 | MTU 1,500 | all 6,827 | 182 | 1,683 | 6,495 |
| 2 | 1624992 | 7102, the same | the same | and 2% loss | all 6,566 | 199 | 1,685 | 5,040 |
| 3 | 4e71dfc | 7200, 45 s | 28 + 40 of 2 (hq 4) | | all 25,384 | 194 | 1,562 | 10,824 |
| 4 | 0244d7e | 7201, 3,600 s | the same | | all 2,001,250 | 185 | 1,539 | 20,639 |
| 5 | 4e71dfc | 7301, 300 offices, load 2, 150 s | 6 + 6 of 2 | 6 power cuts | all 16,707 | 7,381 | 87,535 | 128,685 |
| 6 | 0244d7e | 7302, 300 offices, load 2, 180 s | the same | none: the partitions came too late | all 19,929 | 162 | 1,448 | 13,512 |
| 7 | 0244d7e | 7304, the same | the same | 5 partitions | all 20,020 | 404 | 27,849 | 56,867 |
| 8 | 193e588 | 7303, one pair, 120 relays, 1,000 messages | 2 + 2 of 2 | all lose power, early: after 843 `accepted` | all 1,000 | 632 | 7,325 | 7,333 |
| 9 | f99f7ad | 7306, the same | the same | both offices lose power after the 1,000th, with 652 unread | all 1,000 | 7,316 | 7,777 | 7,788 |
| 10 | b372ec8 | 7305, 300 offices, load 2, 60 s | 6 + 6 of 2 | every office loses power | all 6,751 | 413 | 25,840 | 35,767 |
| 11 | 10, talking early | the same | the same | the same | 6,749 of 6,751 | 1,531 | 36,253 | |
| 12 | 0244d7e | 7401, load 10, links 10, 60 s | 97 + 69 of 4 (hq 8) | | 256,586 of 333,180 | 215 | | |
| 13 | 0244d7e | 7402, load 3, links 10, 60 s | 38 + 28 of 4 (hq 8) | | all 99,873 | 158 | 1,010 | 2,556 |
| 14 | f99f7ad | 7403, load 10, links 10, 60 s, only hq's rows | 34 + 28 of 3 (hq 8) | | 56,547 of 92,345 | 48,016 | | |
| 15 | f99f7ad | 7404, load 5, links 10, 40 s, only hq's rows | the same | | all 31,133 | 4,499 | 22,671 | 37,989 |
| 16 | 457ef56 | 7405, load 10, links 10, 60 s | 96 of 3 + 62 of 4 (hq 8) | | 248,857 of 333,333 | 261 | | |
| 17 | 457ef56 | the same, to profile; not checked | the same | | | | | |
| 18 | 6420408 | the same | the same | | 269,040 of 333,333 | 253 | | |
| 19 | 457ef56 | 7407, load 3, links 10, 60 s | 32 + 25 of 4 | | 78,485 of 99,514 | 237 | | |
| 20 | 457ef56 | the same | as in 16 | | all 99,514 | 180 | 1,018 | 4,061 |
| 21 | 0244d7e | 7501, 75 s | 40 + 60 of 4 | 4 relay hosts destroyed from 32 to 45 s | all 41,476 | 198 | 2,158 | 16,452 |
| 22 | 457ef56 | 7502, 90 s | 40 + 60 of 3 or 4 | 4 relay hosts cut off at 40 s | all 50,323 | 204 | 2,140 | 10,442 |
| 23 | 457ef56 | 7307, 300 offices, load 2, 180 s | 6 + 6 of 2 | 5 partitions | 19,938 of 20,084 | 663 | 56,438 | |
| 24 | 457ef56 | the same, drained 100 s and not 60 | the same | the same | all 20,084 | 787 | 66,359 | 128,443 |
| 25 | 264325c | as 23 | the same | the same | all 20,084 | 737 | 30,488 | 63,309 |
| 26 | 264325c | 7308, 300 offices, load 2, 150 s | 8 + 8 of 2 | 6 power cuts | all 16,740 | 11,379 | 108,887 | 141,101 |
| 27 | a954b60 | 7601, load 10, links 10, 60 s | 61 of 3 + 42 of 4 (hq 4) | | 285,439 of 332,386 | 273 | | |
| 28 | a954b60 | 7602, load 5, links 10, 50 s | the same | | all 139,064 | 209 | 5,057 | 10,215 |
| 29 | f5b8d26 without spacing | the same | the same | | all 139,064 | 216 | 32,274 | 54,524 |
| 30 | f5b8d26 | 7605, load 4, links 10, 60 s | the same | | all 132,758 | 182 | 1,029 | 3,333 |
| 31 | a954b60 | 7603, 90 s | the same | 6 relay hosts cut off at 44 s | all 49,451 | 194 | 1,735 | 12,137 |
| 32 | f5b8d26 | 7604, 140 s | the same | 6 power cuts | all 78,046 | 273 | 13,275 | 56,157 |

A blank wait is infinite: some messages were still waiting when the run ended. Run 18 was built from 457ef56 with the
change that is 6420408, and a compiler may have shared headquarters' machine for its first seconds. In runs 25 and 26
some links were not yet up at time 0.

## Headquarters under overload

At 10 times the load, every message that did not touch headquarters was read, with a p99 of 1,077 to 1,333 ms.
Headquarters is offered 1,130 messages a second, and sends 400.

| run | what headquarters took in | what the numbers showed |
| --- | --- | --- |
| 12 | 3,711 of 67,769 | 200,037 evictions for 3,157 deliveries. It evicted the largest partial messages, whose next shares began new ones. The simulator showed it too, with 1,000 offices writing to a downlink of 200 Mbit/s. |
| 14 | about 200 a second, then up to 650 | With new messages turned away instead (2db2f46), 311 evictions by 37 s. We took this for the cure, wrongly: the run had only headquarters' traffic. |
| 16, 17 | 15 to 25 a second | With all traffic its tunnel saturated, and live links wavered between 560 and 599. The profile was of stepping peers, with only 13% in the kernel: each change of links stepped every peer with mail. |
| 18 | 19 a second, rising to 175 | With only the peers that wait for a plan stepped (6420408), the links recovered by 45 s. |

The target is missed. What stands in the way:

- **One link thread.** It was 26% busy at mission load, 48% and 70% at 3 times on two different machines, and 88% at 5
  times, where a backlog grew. In run 18's profile the C library, mostly `malloc` and copying, had 33%, and the kernel
  24%. Ten times needs the links spread over threads.
- **The tunnel.** Ten times is about 120,000 frames a second inward. These machines could not have shown a success
  unless several frames shared each packet.
- **Grants when crowded.** In run 14, once the load had ended, the thread was 42% busy and still took in only 350 a
  second, with over 30,000 waiting. [grants.md](grants.md#an-idle-hub-with-30000-waiting) has a cause, which the
  simulator later showed.

Run 19 shows that the cliff is not far off on a poor machine: headquarters shared 4 cores, 85% busy, with 119 offices,
and collapsed at 3 times. It was not repeated after 6420408.

## Ten times the load, with threads and spacing

Runs 27 to 32 came after [a hub's links got threads](hub-threads.md), [spacing](spacing.md) and the [fix to idle grants](grants.md). No machine
of 8 cores could be had for headquarters, so it shared 4 with 14 field offices, their clients and the tunnel.

| load | headquarters took in, a second | its machine | its state machine's thread | p99 of its mail |
| --- | --- | --- | --- | --- |
| 4 (run 30) | all 455 | 72 to 81% busy | 25% | 719 ms |
| 5 (run 28) | all 560 for 35 s, then 350 to 530 | 84 to 92% | 28 to 37% | about 1 s for 30 s, then up to 8.8 s |
| 10 (run 27) | 14 to 155 for 20 s, then 260 to 430, of 1,120 | 85 to 93% | 21 to 44% | not reached |

No thread of the office was near full in any of them. The tunnel's processes took about half the machine. To find its limit, 61 machines
wrote to a bare socket reader on that one over 610 connections. It took 170 MB/s in writes of 14 KB, and 212 to 253 MB/s of the 366 offered in
writes of 60 KB. Headquarters needs about 170 MB/s in and 60 out, in far smaller writes. So these machines leave no real room for ten times the load, whatever the
office does. That the office can carry it rests on one large machine and the simulator ([hub-threads.md](hub-threads.md), [grants.md](grants.md)).

**Still wrong:** past its network's limit, a hub delivers less than at its best: 260 to 430 a second against 560. In run 28 the dip came with no fewer
packets and hardly any wasted bytes. Our reading is that crowding makes every message ask first, which adds talks on a path that is short of packets.
We did not confirm that. Headquarters' memory peaked at 487 MB in run 27, against a limit of 512.

## A message that grew 41 times

In run 7 a field office reached 127 MB, against a limit of 64. After a one-way partition, senders to headquarters keyed
with `z` = 34 and `k` = 1 for 20 s, evidently on a report of the few links that had come back first. One 1.4 MB
message became 57 MB of shares, and a ledger is final. Since 457ef56 a sender with such a plan asks for a fresh report,
and waits for as long as the plan would take to send. Field offices then peaked at 49.9 and 48.5 MB (runs 23 and 24).

## Repairs that crawled

In run 23 one pair had not moved for 160 s, though the network had been whole for the last 65. In run 24 we watched two
such senders: their repairs went at 130 to 240 kbit/s, a quarter faster every 10 s. The trickle of shares during a
partition had passed for a thin link. Since 264325c a measured rate is never under an eighth of the two declared ones.
On the same workload the longest wait then fell from 128 s or more to 63 s, and p99 from 56 and 66 s to 30 s (run 25).
Offices that declare no rates can still crawl, and no test holds this fix.

## Talking before all links are up: dropped

After a power cut, waits were 20 s or more. An office is silent until every link has had its try, so we let it talk
after 3 s if 120 were up. p99 went from 25.8 to 36.3 s (runs 10 and 11). With 50 offices on 2 cores, the handshakes
were probably the limit, and early traffic only competed with them. The change was not kept.

## Seen, and left

The first four were taken up later, in [the outage](outage.md) and [recovery](recovery.md).

- Offices open 255 to 430 links, not 240, after dials time out in a crowded start or a partition.
- A jammer that forges a refusal makes an office log that its key has been revoked.
- After 60 relays are lost for good, p99 is still above its old level 50 s later.
- Repeated power cuts leave some messages waiting for over 2 minutes (runs 5 and 26). In run 5 the worst were to
  headquarters. We did not find the cause.
- The hour ran before the changes above. In it field offices grew from 17.7 to 26.3 MB, country offices from 20.0 to 54.3, and headquarters'
  disk by 1.9 MB a minute. [A later hour](figures-0.2.md#one-hour) ran on one machine.

[recovery.md](recovery.md) takes up most of these. Run 32 is the test of it: six power cuts gave a p99 of 13 s, where run 26 gave 109 s. Its
machines were larger and its network ten times the size, so the two do not compare exactly.

## The figures that version 0.2.0 reported

Each is from a single run of protocol 1, with six jammers and churn except for the one pair.

**Hardware.** Virtual machines with AMD EPYC cores and 4 GiB a core, on Linux with BBR. Their processors vary by up
to a factor of 2. All traffic went through tunnels in user space, which share the machines' cores, add delay, and
carried at most about 47,000 packets or 250 MB a second into one machine. The MTU was 60,000 unless stated.

```sh
workloads/mission.py mission --seed SEED OPTIONS
splitmesh-lab run mission --out record --data /srv/lab --hosts HOSTS --host PLACE --start-at UNIX_S \
    --seed SEED --relay-hosts RELAY_HOSTS --observe N        # on every host
splitmesh-lab check mission gathered
```

Unless a row says otherwise, 600 relays ran on 61 machines of 3 cores, and 3,000 offices on 42 of 4. Headquarters shared its
machine with 14 field offices.

### Higher loads

With `--links 10`. A fifth of all messages go to headquarters.

| load | commit, seed, seconds | messages | read | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `--load 4`, 8 million an hour | `f5b8d26`, 7605, 60 | all | 132,758 of 132,758 | 182 ms | 1,029 ms |
| `--load 5`, 10 million | `a954b60`, 7602, 50 | all | 139,064 of 139,064 | 209 ms | 5,057 ms |
| `--load 10`, 20 million | `a954b60`, 7601, 60 | between other offices | 241,349 of 241,349 | 206 ms | 1,348 ms |
| | | from headquarters | 21,107 of 23,904 | 14 s | not reached |
| | | to headquarters | 22,983 of 67,133 | not reached | not reached |

**Four times the load is held on these machines, and ten times is not.** The relays and the other offices carry ten times with a
shorter p99 than at mission load. Headquarters then needs about 230 MB/s, mostly in small packets, and its machine's tunnel
carries about 250 at best in large ones. No thread of the office was more than 44% busy. On one large machine it
does carry its part of ten times the load.

Past its network's limit a hub delivers less than at its best: 260 to 430 messages a second, against 560 at five times the
load. Its memory peaked at 487 MB. Give a hub a machine of its own, with 8 cores.

### Losing a tenth of the relays' machines

Commit `a954b60`, `--seed 7603 --seconds 90`. At 44 s, 6 of the 61 machines with relays fell silent for the rest of the run.

| read | p50 | p99 | longest | uplink bytes a message byte |
| --- | --- | --- | --- | --- |
| 49,451 of 49,451 | 194 ms | 1,735 ms, 1.62 times the floor's | 12.1 s | 1.73 |

Between offices other than headquarters, p99 was 1.7 to 1.9 s before the loss, 2.4 s in the 10 s around it, and 1.6 to 2.0 s afterwards.

### Real faults

| fault | commit, workload, machines | read | p50 | p99 | longest |
| --- | --- | --- | --- | --- | --- |
| None, at an MTU of 1,500 | `1624992`, `--seed 7101 --offices 600 --seconds 60`, 12 of 4 cores | 6,827 of 6,827 | 182 ms | 1,683 ms | 6.5 s |
| 2% of packets lost each way, at an MTU of 1,500 | The same with `--seed 7102` | 6,566 of 6,566 | 199 ms | 1,685 ms | 5.0 s |
| Both offices lose power for 4 s, about 0.2 s after the last of 1,000 `accepted` | `f99f7ad`, the first 1,000 rows of `variants.py one-pair --seed 7306 --relays 120 --seconds 1.5 --rate 1000`, 4 of 2 cores | 1,000 of 1,000 | 7.3 s | 7.8 s | 7.8 s |
| Six power cuts of 4 s in 90 s | `f5b8d26`, `--seed 7604 --seconds 140` | 78,046 of 78,046 | 273 ms | 13.3 s | 56 s |
| Five partitions of 10 to 15 s, two of them one-way | `264325c`, `--seed 7307 --offices 300 --load 2 --seconds 180`, 12 of 2 cores | 20,084 of 20,084 | 737 ms | 30 s | 63 s |

- A power cut kills a machine's processes and drops its unsynced writes. The cuts took headquarters' machine, a
  machine of relays, every office, a machine that was still recovering, every relay, and then everything.
- The partitions cut off two whole operators, split the machines in half, silenced what headquarters' machine sent, then
  what a third of the relays sent, and parted all offices from all relays. Waits outlast a partition, as TCP backs off.
