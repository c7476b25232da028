# What members carry

The aim was 20 million messages an hour, which is 1,530 a second at headquarters, and 1.7 times the rate with six members as with three. Both are missed on
the machines that we had. A plain office on one of the same machines carries more than any group did.

## Machines

Virtual machines with AMD EPYC cores: 44 of 4 cores for 600 relays, 44 of 4 for the offices, and one of 8 for each member. Their speeds differ by up to a factor of 2.
All traffic goes through tunnels in user space. One TCP stream between two machines carried 61 MB/s, each way, and a round trip beside it took 2 ms, or 16 ms with
both directions full. A flush of the disk took 2 ms. Runs 1 to 11 took half of the relays' and offices' machines each, two at a time. Runs 13 and 14 shared those machines with run 12.

## Every run

Workloads are `variants.py hub-part` and `hub-ramp` with `--offices 1000`, except run 12. Runs 1 to 9 are of `8f1e9a0`. The rest are of `fc0878b`, built without
link-time optimisation. Rates are headquarters' messages a second, both ways. A ramp *holds* the rate of its last 5 s with p90 under 1.5 s.

| # | seed | members | clients | load | result |
| --- | --- | --- | --- | --- | --- |
| 1 | 9101 | 3 | own machine | to 2,900 | held 896 |
| 2 | 9102 | 6 | own machine | to 2,850 | held 111, read at most 842. One member carried almost nothing. |
| 3 | 9103 | 3 | own machine | 155 | to `accepted`: p50 28 ms, p99 83 |
| 4 | 9104 | 3 | own machine | 1,510, leader killed | overloaded before the death; 44% read by the end |
| 5 | 9105, 9110 | 3 | own machine | 610, leader killed | all read; longest wait beyond the floor 4.4 and 3.6 s, and 1.2 and 1.1 s before the death |
| 6 | 9106 | 1 | beside it | to 1,990 | held all, p99 544 ms |
| 7 | 9108 | 1 | beside it | 155 | to `accepted`: p50 5.7 ms, p99 22 |
| 8 | 9111 | 3, data in memory | own machine | to 1,870 | held 370, read at most 652 |
| 9 | 9107 | 3 | own machine | 1,480 for 20 s, drained | all 29,523 read, the last after 38 s; 688 MB |
| 10 | 9112 | 3 | beside member 1 | to 2,390 | held 1,123, read at most 1,076 |
| 11 | 9113 | 6 | beside member 1 | to 2,410 | held 889, read at most 1,079; 1,150 MB |
| 12 | 9114 | 3 | beside member 1 | 910, in the whole mission at `--load 6 --links 10` for 300 s | all 998,856 read; p99 1,105 ms, and 1,117 for other mail; 246 MB; to `accepted`, p99 0.5 to 0.9 s |
| 13 | 9115 | 3 | beside member 1 | 810, leader killed | fell behind, a little even before the death; p99 up to 23 s; 7 of 23,960 unread when the 10 s to drain were up; no breach |
| 14 | 9116 | 3 | beside member 1 | 155 | to `accepted`: p50 20 ms, p99 74 |

The reader of run 13 lost its local member with the leader. One more ramp with six members (9109) was played, and its record was not gathered.

## Wrong guesses

**"A machine's tunnel is full, so nothing can be done."** In run 1 the tunnel's thread was at 100%, and none of ours above 40%. Then a plain office held more than twice as
much through the same kind of tunnel (run 6). The tunnel batches as it fills, so its load says little.

**"It is the disk."** At the mission's load a member flushes 1,000 times a second, and writes three times the mail's bytes. With the data in memory (run 8), p50 to `accepted` was
about half, and the rate was no better.

**The lab's own reader** was a part of it. It is one stream, and from a machine of its own it pulled the whole inbox over one pair of machines: 61 MB/s is about 900
messages a second of the mission's mix. Beside a member it reads locally, as it always did from a plain office. That gave a quarter more (run 10).

**Breaches that were the lab's.** Runs 1, 2, 4 and 8 ended with the reader thousands behind, and `check` reported mail as delivered and never read. The members' machines had no
clients, so they stopped while the reader still had 30 s to finish. They now stay. Run 9 is the same overload with time to drain, and lost nothing; runs 10 and 11
ended overloaded too, and had no breach.

## What binds

Our reading is the network between members. Every member receives every body, so more members take nothing off a member's inbound path, and each sends its part to more others.
Offered 1,510 a second, one member's sockets to the other two carried 56 MB/s in and 124 MB/s out, which is the limit of both its pairs. The log's own messages queue behind those bytes, and
p50 to `accepted` rises from 37 ms at 126 a second to 560 ms at 1,123. The busiest thread of ours, the group's, was at 40%. We did not confirm this on a faster network.

Past the limit a group delivers less than at its best: 400 to 900 a second. A member that lags is dropped from the view, its conversations move to the others, it enters again and
is dropped again. Memory passes the 512 MB that a hub should keep to. Neither was fixed.

What would raise the rate is fewer copies: two of each body, and not one at every member ([members.md](members.md)).

## On one machine

The machine had a load of 50 to 110 on 32 cores, so only CPU time says much. For 490 messages a second at `d668fec`, a plain office took 9.3 s of CPU and three members 21.8 s. Of that, 41% was the
group's threads, mostly in wake-ups, which [group.md](group.md) took up. Member 1 got three quarters of the bytes, since it held a run of shards and busy offices are enrolled together.
Shards are now dealt with a stride.

At 150 a second with 120 relays, the longest wait beyond the floor was 2.6 s when the leader was killed, 2.1 s when it was paused and 1.8 s when it was cut off (seeds 8301 to 8303).
At 490 a second on the overloaded machine it was 6.4 s, and 4.1 s before the death. The first version of that figure subtracted the wait before from the wait after. That flatters, since they are different messages.

## A field office

`0cad04d`, from before members, against `fc0878b`: `variants.py plain` and `idle` with `--offices 40 --relays 240 --seconds 60 --load 2 --churn 0`, seeds 8101 to 8103, both builds at once on one machine.
The later one has all the other work of that time too. Figures are means over the field offices, and waits are of all mail.

| measure | before | after |
| --- | --- | --- |
| p50, ms | 156, 162, 186 | 156, 159, 186 |
| p99, ms | 1,547, 1,375, 1,001 | 1,373, 1,308, 1,019 |
| CPU, ms | 330, 302, 325 | 332, 306, 328 |
| CPU when idle, ms | 37, 37, 38 | 37, 37, 37 |
| bytes up when idle | 4,151, 3,634, 4,037 | 3,837, 3,620, 3,634 |
| peak memory, MB | 23.5, 23.4, 23.0 | 27.4, 27.1, 26.9 |

Memory misses the aim of 5%. Of the 16% more, 3.0 MB is pages of the larger program, and 0.4 MB is the process's own. These are the lab's binary, built without link-time optimisation.
