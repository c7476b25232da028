# Twenty million an hour while a zone is dark

One machine of 32 cores carries a fifth of the target: [all was read, the longest stall was 2.5 s, and p99 was 2.83 times the floor](figures-hub.md#six-lose-a-zone). That took 21 cores, so the target needs more machines.

## Questions for more machines

1. Does `measure.py zone-outage` hold for its 10 minutes: no breach, nothing unread, no stall over 10 s, and p99 within 1.5 times the floor in every minute?
2. What binds at headquarters while four members do the work of six: a thread, the disks or the network?
3. How long does the member that returns empty take to serve, under that load?
4. What do three, six and twelve members carry, each on a machine of its own? What do two of three?
5. How long is the wait to `accepted` when the leader dies or falls silent at 70% of the survivors' best?

## The smallest cluster

The load is 5,556 messages a second of 96 KB, which is about 900 MB/s of shares in 600,000 frames. [Earlier machines](many-machines.md) each had a tunnel of one thread, which was full at 47,000 packets or
[85 to 110 MB/s](members-scale.md) inward.

| part | needs | machines |
| --- | --- | --- |
| 600 relays | 1.2 million packets a second each way, with acknowledgements. At 25,000 a machine that is 48. | 48 of 3 cores |
| 2,999 offices | About 100 cores, and as many again for their clients and tunnels. 42 machines of 4 cores had a p99 a quarter longer than 69 had. Each has about 54 offices, 200 threads and 13,000 connections. | 56 of 4 |
| six members | 185 MB/s of shares inward, and 330 MB/s of further copies. Each of four survivors takes in 130 MB/s and writes 125. | 6 of 8 |

So we expect the survivors' tunnels to bind with three copies. With `tolerate 1` each takes in 88 MB/s. Bodies are erased as they are collected, so 10 minutes fit a small disk unless a backlog grows.
The record is about 120 bytes a message, or 400 MB. Questions 4 and 5 need only headquarters' mail, and so about half the machines.

## Method

The machines were virtual, with AMD EPYC cores, 4 GiB a core, Linux 7.3 with BBR, and an MTU of 60,000. Their tunnels run in user space, on their own cores. Their hosts were shared: the median machine waited for its host
for 4 to 10% of the time, and single ones for over half of it. Speeds vary by up to a factor of 2. Clocks agree to within tens of milliseconds. **Each figure is one run.** No run breached a promise.

```sh
workloads/variants.py plain W --seed SEED --load 10 --links 10 --members 6 --zones 3 --zone-delay-ms 10 --zone-outage --seconds 600
splitmesh-lab run W --out record --data /srv/lab --observe 100 --drain-s 20 --hosts HOSTS --host PLACE \
    --relay-hosts 48 --member-hosts 6 --clients-beside-members --seed SEED --start-at UNIX_S     # on every host
splitmesh-lab check W gathered
workloads/measure.py zone-outage --seed SEED --played W gathered
```

The leader's zone and an operator are dark from 240 to 480 s, and member 1 returns empty. The lab plays the cuts and the zones' delay. Processors, threads, disks and interfaces were sampled from `/proc` every 5 s.

## The ten minutes

Every node's folder was on its machine's disk.

| | run 1 | run 2 |
| --- | --- | --- |
| commit | b67e1643 | [2c8989fc](#the-jam) on top of d6868bcc, with no link-time optimisation |
| seed | 61002 | the same |
| machines for relays, and for offices | 48, 56 | 48, 56, drawn anew |
| read | all 3,331,949 | all |
| longest stall, s: before the cut | 10.8 | 16.7 |
| in the minute after it | **20.9** | **127** |
| around the return | 18.8 | 12.4 |
| messages that stalled for over 10 s | 1,153 | 62,450 |
| p99 over the floor in minutes 1 to 4 | 2.95, 2.08, 6.91, 2.15 | 3.03, 1.98, 1.91, 1.99 |
| 5 to 8, in the dark | 19.8, 2.79, 2.71, 2.40 | 148, 97, 11.2, 3.12 |
| 9 and 10 | 3.78, 2.13 | 2.86, 3.16 |
| to `accepted` at headquarters: p50; the longest at the cut, ms | 101; 1,270 | 110; 1,595 |
| the empty member serves after, s | 2.8 | 2.6 |
| a hub's peak memory, MB | 362 | 439 |

**Headquarters is not what binds.** Each survivor used 2 of its 8 cores, and no kind of thread over 0.37 of one. It took in 125 to 145 MB/s and wrote 150 to 180, with its disk a third busy.
Run 1's third minute had a member whose host took two thirds of its processors for 20 s.

**Why p99 is twice the floor when nothing fails.** The limit is 519 ms, and 1% may pass it. In the first minute 1.2% of all mail is a first contact over a satellite, whose [challenge](first-contact.md) takes three trips.
In run 1's last minute 5.2% passed it, and 4.0 of those were headquarters' mail. That waits about 300 ms beyond its floor, where other mail waits 124, mostly for commits between zones.

## The jam

In run 1 the zone's loss was over in 4 s: a new leader served after 0.8 s, and inbound mail's median was back to 0.5 s. Then *all* mail slowed for 25 s. Between other offices the median went from 0.17 s to 2.2 s, and their machines sent twice
their usual packets. A pilot of 100 s (seed 61001, the offices' folders in memory), whose cut came at 40 s, had shown nothing of the kind: its longest stall was 5.4 s. So the cost grew with time, as [had been seen before](outage-at-peak.md#what-remains) and not explained.

An office whose mail met a silent operator sent its report at once to every peer of the last ten minutes. After 225 s that was 199,000 pairs, and each report is signed and takes two lanes. The burst made links late. Late links left the report, which
went round again, and asks took eight lanes in place of two.

**Decision** (2c8989fc). For the loss of one operator, only peers that were heard in the last 5 s are warned at once. The others hear at leisure, as they do of a crash. Scattered and larger losses still go to all at once.

The simulator shows the jam once nodes share processors. It had 300 offices at `--load 10 --links 10` (seed 61040), with a note for each pair of the first 300 s, and then 37 s of mail with a cut after 15.
Offices shared six processors at 28 µs a frame. Eight operators' took 60 µs, and four's as below.

| longest stall, s | 72 µs | 82 µs |
| --- | --- | --- |
| to all peers at once | 19.7 | over 20, with one message unread |
| **at once to those just heard** | 1.7 | 10.2 |
| the same for scattered losses too | 1.7 | 9.6 |
| and a loss counts as large only from 37 links | 1.7 | 7.3 |

The third fails the test in which scattered silence must reach an idle peer. The fourth gains too little for a new constant. At 82 µs the leisurely round still tips those processors over.

The price, at the mission's load with 300 offices and free processors: with one operator cut (seed 61050), p99 in the 10 s after the cut rose from 1,763 to 1,956 ms, and the longest stall from 2.3 to 2.6 s. A silent tenth (61051) had a p99 of 1,825 and 1,823 ms.
The chosen variant's build also had other changes for outages, which the other three lacked. So the first and third rows show this change by itself, and the price compares builds. The losing variants were not kept.

### It was not enough

In run 2 the first burst was gone: in the 5 s after the cut the offices' machines sent 6% more packets, where in run 1 they had sent 28% more. But the jam came 2 s later, and lasted far longer. A third of those machines were full for 25 s.
The build took a tenth more CPU, it also had this version's other changes for outages, and the machines were others, so **these runs do not show whether the change helps or harms on full processors.** Only the simulator says that it helps.

The jam's start is close to that of the leisurely round, as in the simulator at 82 µs, but we counted no frames there. Its tail is of senders that crawl: 1.2 GB of stock went out, against 0.04 in run 1, and stock goes only on paths that seem thin.

| not built | what it would do |
| --- | --- |
| Tell each quiet peer after as long as it has been quiet | Reports could never outrun the office's own mail. Peers would plan on an old report for minutes. |
| Keep the office's own lateness out of its rates | A full processor would no longer pass for a thin link. |

**A further question for more machines.** Real offices do not share four cores among 54. Does the jam come with half as many machines again: 72 for relays, and 88 for offices?

### A machine with half its processors

The third variant was also run on the cluster, with run 1's pairs met in 35 s, and then 110 s of its mail. Other offices' median peaked at 0.76 s, in the leisurely round, and the return caused no jam. **Yet the longest stall was 54 s.** It began before any fault.
One machine of 54 offices had lost 40 to 56% of its processors to its host, and was full for over a minute. Its senders then delivered under 1 Mbit/s on links of 100, while mail *to* them waited only 2 s.
Our reading is that [the rate controller](rate-controller.md) takes a full processor for a full link, and falls much further than it needs to. We did not record its rates, or change it.

### Wrong guesses

- **That the tunnels would bind at 110 MB/s.** These carried about twice that. The survivors took in 130 to 145.
- **That offices ping seven times as often during an outage.** The count was the same for 90 offices as for 300, so it was the relays' own.
- **That an empty member would take minutes.** It would with a day's keys, but ten minutes' are few.

## Members that add up

`measure.py hub-rate` for 60 s, with only headquarters' mail, on 725a3340 without link-time optimisation. Field offices had their folders in memory. Up to six members had half of the other machines, and two runs went side by side.
A ramp stops with its traffic, so it leaves mail unread. *Read* is the most in 5 s, and *held* the most offered with p90 under 1.5 s.

| members | copies | seed, `--load` | read a second | held | over three | into a member at the top, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 2 of 3: the leader is killed at 1 s | 2 | 61012, 20 | 1,530 | 1,157 | 0.52 | 153 |
| 3 | 2 | 61011, 25 | 2,966 | 2,982 | | 160 to 220 |
| 6 | 3 | 61013, 40 | 3,673 | 2,242 | 1.24 | 153 to 240 |
| 6, `tolerate 1` | 2 | 61014, 40 | 5,913 | all 5,930 | 1.99 or more | 188 to 214 |
| 12 | 3 | 61015, 60 | 7,491 | 8,030 | 2.53 | 182 to 246 |
| 12, `tolerate 1` | 2 | 61016, 60 | 8,402 | all 8,764 | 2.83 or more | 117 to 163 |

Three or more members fell behind at about 220 MB/s into a machine, so we take the tunnel for the limit. No kind of thread passed 0.56 of a core. The busiest with twelve was the store's, since every member applies every entry: it would be full near 16,000 a second.
A message brings about 120 KB of shares, and 108 KB for each further copy. So where the network binds, three copies allow six members 1.36 times three, and twelve 2.7. Two of three can reach 0.67.

Two switches were tried, each on the machines and with the seed of its row above:

| read a second | two of three | three |
| --- | --- | --- |
| as above | 1,530 | 2,966 |
| no [trim of the heap](overload-memory.md) near the budget | 1,919 | 2,593 |
| and one connection for puts, in place of eight | 1,276 | 2,627 |

The second column says nothing: one member's host took 27, 47 and 36% of its processors. In the first, the further connections gain half, which answers [an open question](members-add-up.md#two-of-three), so they stay.
Trimming was about 40% of a survivor's main thread in run 1. Without it that thread fell from 0.41 of a core to 0.27, and peak memory rose from 395 to 455 MB.

A member that is short of processors is passed by only slowly: in the second run of three, p90 was 10 s at 1,786 a second. Its client shared its machine, which may be part of that.

## The leader fails

`measure.py member-dies --load 7 --links 25 --seconds 30`, which is 1,060 a second, or 69% of what two members read. All was read.

| | seed | longest to `accepted` |
| --- | --- | --- |
| killed | 61027 | 0.31 s |
| `--silently` | 61037 | 1.70 s |

The others served without the silent leader after 0.59 s. Of 148 sends that then waited over 0.5 s, 125 were answered within 1.3 s of the cut, and 23 up to 1.1 s later. We did not find why.

## Beside NATS

`beside_nats.py --case members --runs 1 --no-default-sync`, on one quiet machine of 32 cores with one disk, without link-time optimisation. The build was 2c8989fc with the later work on the hub and on stock.
Three members held 2,479 messages a second, and NATS 2.15.1 with three replicas 1,156. That is one run, and the search moves in steps of 10%.

## The targets

| measure | target | result | verdict |
| --- | --- | --- | --- |
| The leader is killed: longest wait to `accepted` | 1 s | 0.31 | Met |
| It falls silent | 1 s | 1.70 | **Missed.** Silence takes 0.6 s to find, and the last second is unexplained. |
| Two of three, over three | 0.6 | 0.52 | **Missed** with the heap's trim, and 0.65 of the same three without. 1cf24bf2 then limited the trim, and was not measured here. |
| Six over three | 1.8 | 1.24 | **Missed** for the third copy. 1.99 with `tolerate 1`. |
| Twelve over three | 3.2 | 2.53 | **Missed**, likewise. With `tolerate 1` the ramp ended at 2.83. |
| Three zones: p50 to `accepted` | 45 ms | 65 for notes under a light load, and 101 at the target's | **Missed.** [The design allows 50 at best.](members-add-up.md#rounds) |
| Three members over NATS | 2 | 2.14 | Met in one run |
| The ten minutes: breaches; unread | 0; 0 | 0; 0 | Met in both runs |
| The longest stall | 10 s | 21; 127 | **Missed**, for [the jam](#the-jam) |
| p99 over the floor in the worst minute | 1.5 | 20; 148 | **Missed**, and 1.9 to 3.2 in calm minutes |

Not run: the ten minutes on this version's last code (67760203), which has the later work on the hub and on stock; the same on more machines; and 30,000 offices in the simulator. The load was not raised, since 20 million did not hold.

The variants of the reports that were not kept are commits e580367e and 5f8735fb.
