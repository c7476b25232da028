# Figures of versions 0.1 and 0.2

The performance page and the simulator's figures as they stood at `8fc8050`, version 0.2.0. They are what the later work was measured against.

Figures are from `splitmesh-lab run` on one 32-core AMD EPYC virtual machine with 125 GB and one ext4 disk: every node a
process, with TLS, fsync, six jammers and churn. No run had a breach, and each read every message unless its row says otherwise. They
are single runs of commit `f5b8d26`, where no other is named. The **floor** is the wait of unprotected direct copies on the same
links. Figures from many machines have their own page.

```sh
cargo build --release
workloads/mission.py W --seed 9502 --seconds 75        # 3,000 offices, 600 relays
target/release/splitmesh-lab run W --out R --observe 20
```

## Against the targets

`M` is `workloads/mission.py W` and `V` is `workloads/variants.py`.

| measure | target | result | met | workload |
| --- | --- | --- | --- | --- |
| p99, due to readable | 1.6 × the floor | 1.42 ×: 1,552 ms against 1,090 | yes | [the hour](#one-hour) |
| p50 | 2.5 × the floor | 2.28 ×: 188 ms against 82.2 | yes | the same |
| p99 to `accepted` | 50 ms | 10.6 ms | yes | the same |
| uplink bytes per message byte | 1.7 | 1.66 | yes | the same |
| peak memory: field office, relay, headquarters | 64, 128, 512 MB | 30, 26, 149 MB | yes | the same |
| uplink bytes at 1 MB | 1.45 | 1.40 | yes | `V fixed-size W --seed 9508 --offices 300 --seconds 30 --bytes 1000000 --load 0.3` |
| uplink bytes at 4 KB | 5 | 4.85 | yes | `V fixed-size W --seed 9507 --offices 300 --seconds 30 --bytes 4096` |
| what jammers and churn add to p99 | 10% | 0.5%: 1,656 ms against 1,648 | yes | `M --seed 9502 --seconds 75`, and `V plain` with `--no-faults` |
| an operator goes silent | p99 up by half at most, none 5 s later | up 5%, to 1,739 ms; the worst was 2.0 s later | yes | the same with `--outage` |
| an idle office | 1 kbit/s each way | 0.52 up and 0.57 down, in the minute after a start | yes | `V idle W --seed 9509 --offices 100 --seconds 60` |
| 30,000 offices: links, bytes and frames for each | within 10% | +0%, +7%, −5% | yes | simulated |
| one pair at 556 a second, p99 | 39 ms | 30 to 32 ms | on a quiet host | [below](#against-earlier-versions) |
| one pair at 2,100 a second, p99 | 500 ms | 146 to 171 ms, for 20 s | on a quiet host | the same |
| CPU of all nodes, a message | 10 ms | **21.0 ms**; [19.3 and 19.4](cpu.md#the-result) on another machine | **no** | `M --seed 9503 --seconds 40`, run with `--no-shaping` |
| 20 million messages an hour, on separate machines | no growing backlog | **8 million are held**. At 20, headquarters' network is full. | **no** | many machines |
| headquarters' part of those 20 million, on one machine | | p99 439 to 501 ms, for 15 s | | [below](#against-earlier-versions) |
| one hour at mission load | memory and disk level off | **both still rise slowly** | **no** | [the hour](#one-hour) |

Shorter runs have more first contacts, and their p99 is 1.49 to 1.54 times the floor. p50 depends on where a seed puts the relays, and was up to 2.38
times. p99 to `accepted` was 64 ms in the run with an outage. Where the virtual machine's host was busy with other tenants, one pair's p99 was
59 to 75 ms at 556 a second, and 0.7 to 7.9 s at 2,100 ([one-pair.md](one-pair.md)).

## Against earlier versions

Version 0.1.0 and commit `6108e1d` ran in turn, on three seeds, on a machine that ran nothing else. The newer lab's reader is quicker, which
accounts for some of one pair's gain. The tag `baseline` ran three times on another such machine, on one seed of its own, and one pair for 10 s.

| | `baseline` | 0.1.0 | `6108e1d` |
| --- | --- | --- | --- |
| **`M --seconds 30`**, seeds 9510 to 9512 | seed 9201 | | |
| the floor's p99, ms | 1,111 | 1,128, 1,034, 1,076 | the same |
| p99, ms | 1,655, 1,674, 1,664 | 1,718, 1,598, 1,646 | 1,687, 1,592, 1,644 |
| p50, ms | 203, 186, 204 | 195, 192, 198 | 189, 190, 196 |
| p99 to `accepted`, ms | 23.0, 10.5, 17.9 | 21.2, 10.8, 12.4 | 10.6, 7.9, 9.0 |
| uplink bytes per message byte | 1.68, 1.67, 1.68 | 1.67 | 1.67 |
| CPU a message with shaping, ms | 28.2, 24.4, 25.0 | 29.5, 25.4, 25.9 | 25.7, 23.6, 24.7 |
| peak memory of headquarters, MB | 81, 87, 84 | 86, 82, 86 | 76, 76, 80 |
| **`V one-pair W --relays 120 --offices 3`**, run with `--no-shaping` | seed 9202 | | |
| p99 at `--rate 556 --seconds 10`, seeds 9530 to 9532, ms | 53.5, 47.6, 44.8 | 48.0, 40.6, 46.2 | 32.3, 29.6, 29.7 |
| p99 at `--rate 2100 --seconds 20`, seeds 9540 to 9542, ms | 3,822, 5,663, 3,400 | 2,788, 309, 1,676 | 156, 146, 171 |
| CPU a message at 2,100, ms | 4.76, 4.98, 4.53 | 3.22, 2.87, 3.08 | 3.94, 3.89, 3.91 |
| **`V hub-part W --offices 300 --load 100 --links 10 --seconds 15`**, seeds 9520 to 9522, with `--drain-s 6` | | | |
| read | | 71%, 86%, 75% | all |
| p99, ms | | infinite | 462, 439, 501 |
| peak memory of headquarters, MB | | 361, 339, 348 | 141, 138, 162 |

At the mission's load all three are nearly level, since the access links set p99. They differ where one office is busy. In `hub-part`, headquarters takes
in about 1,130 messages a second and sends 410. With 600 offices the machine itself is full, and p99 was [0.6 to 3.2 s](hub-threads.md).

## One hour

`M --seed 9501 --seconds 3600` at commit `a954b60`, run with `--observe 200` on 24 of the cores while other work used the rest. All 2,000,059 messages were read.

| mean, in MB, at minute | 0 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| relay, memory | 17.1 | 17.2 | 17.2 | 17.3 | 17.3 | 17.3 | 17.3 |
| field office, memory | 16.5 | 18.5 | 19.1 | 19.5 | 20.0 | 20.4 | 20.7 |
| country office, memory | 23.3 | 38.2 | 40.0 | 41.1 | 42.3 | 43.0 | 43.5 |
| headquarters, memory | 72 | 110 | 122 | 123 | 123 | 131 | 133 |
| relay, disk | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| field office, disk | 0.6 | 2.4 | 2.8 | 3.0 | 3.2 | 3.3 | 3.4 |
| country office, disk | 2.0 | 3.9 | 4.4 | 4.9 | 5.3 | 5.6 | 5.9 |
| headquarters, disk | 11 | 19 | 24 | 29 | 35 | 40 | 57 |
| of which its database | 0.3 | 5.4 | 10.3 | 15.4 | 20.4 | 25.5 | 30.5 |

An office's memory rises with the offices that it has met, by about 5 KB each. Its file of bodies keeps the size of its busiest moment.

**Disk cannot level off within an hour.** Each idempotency key is owed 24 hours, and each ledger `ledger_retention_days`. Headquarters' database grows by
0.5 MB a minute, and should level at about 46 GB after 90 days. `history_mb` limits it.

## Faults and loads

| fault or load | result | workload, commit |
| --- | --- | --- |
| stragglers: 3,000 senders to one office, 556 a second | p99 1.42 × the floor. Headquarters peaks at 146 MB. | `V stragglers W --seed 9504 --seconds 40` |
| roll call: every office sends headquarters 200 KB within a second | **p99 3.5 × the floor**: 13.5 s. Headquarters peaks at 414 MB. The machine is overloaded too: p99 to `accepted` is 3.6 s. | `V roll-call W --seed 9505 --seconds 10 --bytes 200000` |
| churn at 100% an hour | p99 1.49 × the floor. None of 9,868 sharings passed its cap. | `M --seed 9104 --offices 600 --seconds 90 --churn 1`, `457ef56` |
| 50 of 600 relays lost at once | p99 2.5 × the floor, on 12 cores. | [`V mass-loss`](outage.md) |
| retries, across 12 restarts and a restore | 25 to 28 attempts each. The worst coalition saw 32 shares, and `z` was 32. | `V retries W --seed 9106`, `457ef56` |

## What stands in the way

**p99** is large messages on thin uplinks. With 240 links, a message of 1 MB or more is 1.4 times its size on the wire, and that is nearly all
of the gap to the floor. 600 links [gain 3%](link-choice.md).

**CPU** is frames. A message is about 113 of them, and each wakes a relay process that has gone cold. Of the 21.0 ms, relays take 9.2, field
offices 7.7 and hubs 4.1. The kernel's part alone is about 10 ms. Fewer frames [cost bytes](width.md), which rank higher. Pauses at relays,
concentrating traffic and other congestion control [gained little or nothing](cpu.md).

**One office's rate** is bound by its state machine's thread, which is about half busy at ten times headquarters' load, and by its store's, which is 70%
busy at 2,100 a second. Past its limit, or its network's, no promise is broken, but a hub delivers less than at its best until the crowd has gone.

## Other timings

| what | time | method |
| --- | --- | --- |
| `send`, `recv`, `status` and `up` | 4 to 22 ms, and 0.3 s | commands |
| list an inbox of 100,000 | 0.42 s | the HTTP API, one run on a busy machine |
| restart with 100,000 in the outbox | 0.31 s | from SIGKILL until it answers, in the same run |
| `plan` for 6,000 relays | 15 to 24 ms | `--bytes 2000000`, on `M --seed 9550 --relays 6000`, three runs |
| bring up 3,600 nodes and 760,000 links | 34 s | `splitmesh-lab run` |

## The simulator

On a shared 32-core AMD EPYC machine that was running other work, with workloads from `mission.py --seed 5` and `sim --seed 1`.

`explore --seeds 900000..940000` found no breach, at commit f5b8d26. It covered 2,930,976 messages, with 81,586 crashes between two
steps and 34,027 deliveries repeated after a rollback. No disk took a message out of order. Of what remains, 2,026 messages failed for want
of proof, and 1,878 were first shown after later ones that both disks had forgotten.

The full mission (3,000 offices, 600 relays, 300 s, `--idle-s 0`) takes 264 s on 8 threads, and 3.2 GB. All 166,474 messages were
read, with p50 at 1.98 and p99 at 1.44 times the floor, and 1.66 uplink bytes for each byte of message.

What an office pays as the network grows, as means over 20 s of traffic (`--observe 10 --idle-s 60`):

| network | links | bytes up | frames up | idle bit/s, up and down | p99 | to simulate |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 offices, 600 relays, `--links 10` | 252 | 586,999 | 413 | 353, 390 | 985 ms | 32 s |
| 30,000 offices, 6,000 relays, `--links 10` | 252 | 627,872 | 391 | 327, 361 | 986 ms | 438 s on 8 threads, about 18 GB |

The largest network's offices had 2% more message bytes to send than the others'. Its hubs keep 600 links, and not all 6,000.
