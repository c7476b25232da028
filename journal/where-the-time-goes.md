# Where the mission's time goes

**The mission's median fell by 8 to 10%, to 1.83 to 1.91 times its limit. Its p99 did not move, at 1.37 to 1.44 times. Both miss their targets.**
Short shares reach 1.5 and 1.10 to 1.16, for a weaker promise. One machine no longer trails 0.7 in a flood, and three members match it in memory but not on a disk.

## After early offers: c3ca48b7 and 60285b49

The machines are virtual AMD EPYCs of 32 cores that ran nothing else, on hosts with other tenants. All builds have thin LTO. Versions ran in turn, the older first, and no run is left out.

| machine | older | newer | what | seeds |
| --- | --- | --- | --- | --- |
| first | 5324dbd4 | c3ca48b7 | the mission, a large file, channels | 94001 to 94003 |
| second | 0.7, aee0668b | 60285b49 | floods, a large file, backlogs | 94011 to 94013 for floods |
| third | 0.7, for one machine's flood only | 60285b49 | floods in memory, short shares, clients | 94021 to 94023 for floods, 94001 to 94003 for the mission |

**Not timed again:** the mission warm, on disk or at more load, slow syncs, long polls, the jam and NATS. Nor were commits after 60285b49, which change the window of work and the uplink's rate.

### Full and short shares

    workloads/where_time_goes.py --seed N --scratch /dev/shm

For short shares, `--lab` named a script that adds `--sharing short` to the lab's arguments. Every run read all of its 22,097, 22,118 or 21,944 messages, with no breach.
The floor is 82, 83 and 81 ms at p50, and 1,102, 1,182 and 998 at p99. For full shares the median's ratio is over the whole run's floor, which is 82, 82 and 81.

| | full, 5324dbd4 | full, c3ca48b7 | target | short, 60285b49 | target |
| --- | --- | --- | --- | --- | --- |
| p50, ms | 171; 166; 170 | 157; 150; 154 | | 123; 123; 120 | |
| p90 | 469; 459; 437 | 411; 411; 387 | | 327; 329; 299 | |
| p99 | 1,586; 1,620; 1,401 | 1,582; 1,618; 1,390 | | 1,259; 1,302; 1,155 | |
| p50 over the floor | 2.09; 2.02; 2.10 | **1.91; 1.83; 1.90** | 1.7 | 1.50; 1.48; 1.48 | 1.75 |
| p99 over the floor | 1.44; 1.37; 1.41 | **1.44; 1.37; 1.39** | 1.2 | 1.14; 1.10; **1.16** | 1.15 |
| uplink bytes a byte | 1.69; 1.69; 1.70 | **1.70; 1.69; 1.70** | 1.65 | 1.28 in each | 1.30 |
| CPU a message, ms | 33.6; 31.3; 31.3 | 33.5; 32.2; 32.6 | | 22.2; 22.8; 22.6 | |
| syncs a message | 20.5; 20.4; 20.4 | **21.4** in each | 12 | 21.3 in each | |
| p99 to `accepted`, ms | 14; 10; 44 | 11; 10; **53** | 50 | 11; 9; 15 | |

- **The gain has a cost:** one more sync a message, and 0 to 4% more CPU. The commits between were not timed one by one, but [early offers](early-offer.md) are the change that was aimed at the median.
- Early offers need the recipient's `blocked` to be known, and the lab enrols every office so. A network that leaves it unknown does not get them.
- Short shares ran on another machine and a later commit, so their 30% less CPU is not of runs in turn. Their slowest hundredth is still large files, of 926 to 992 KB on average.

### Floods

The trials of `bench/beside-nats/beside_nats.py --case flood --no-nats` were called one by one, to give them new seeds. In each cell the first three are of the second machine, and any others of the third.

| collected a second | 0.7 | 60285b49 |
| --- | --- | --- |
| **In memory:** one machine | 22,664; 20,670; 19,953; 23,297; 21,560; 21,932 | 13,021; 22,764; 21,814; 24,140; 22,451; 23,083 |
| its CPU a note, µs | 252; 212; 292; 251; 270; 268 | 210; 242; 183; 190; 217; 221 |
| three members | 5,535; 1,820; 1,954 | 8,542; 22,367; 22,422; 24,086; 25,471; 23,630 |
| their CPU a note, µs | 1,994; 4,965; 5,079 | 497; 333; 332; 317; 307; 321 |
| members over one machine (target 1.0) | 0.24; 0.09; 0.10 | **0.66**; **0.98**; 1.03; 1.00; 1.13; 1.02 |
| **On one disk:** one machine | 23,044; 23,689; 23,489 | 15,129; 24,152; 22,649 |
| its CPU a note, µs | 259; 203; 257 | 189; 226; 238 |
| three members | 11,568; 9,262; 11,767 | 19,129; 22,396; 19,637 |
| their CPU a note, µs | 705; 743; 422 | 347; 321; 346 |
| members over one machine (target 1.0) | 0.50; 0.39; 0.50 | 1.26; **0.93**; **0.87** |

- **The host disturbed the first turn of 60285b49.** Its cores waited 552 s for the host in 160 s, against 43 and 65 s in its other turns on that machine. 0.7's waited 2, 226 and 18 s. That probably explains the first figures, and the ratio of 1.26 means nothing.
- **One machine's loss of 6 to 15% no longer shows.** In memory it is 4 to 10% above 0.7 in five pairs, and 43% below in the disturbed one. The ranges overlap, so no gain is claimed.
  The loss was never traced, so it is not known whether [signatures in batches](signatures-in-batches.md) cured it or it was noise. The store's thread is the busiest, at 0.8 of a core.
- Members on a disk collect no more than before: 19,100 to 22,400, against 20,900 to 23,000 [on other machines](#the-hard-cases).
- The flood's hub has `memory_mb = 256`, so these runs say nothing of a default member, which now gives mail less memory.

### Files, channels and backlogs

    taskset -c 0-5 bench/scripts/time_file.py --runs 1
    bench/scripts/time_channels.py --notes 80 --bytes 200
    bench/scripts/time_behind_backlog.py BINARY lists     # and folder

| | 5324dbd4 | c3ca48b7 |
| --- | --- | --- |
| 1 GiB, s (target 5) | 16.0; 24.6; 15.8 | **11.6; 10.5; 9.9** |
| 80 notes on one channel, ms | 21; 36; 32 | 22; 22; 29 |
| on 80 channels | 717; 718; 718 | 21; 23; 31 |

Lists ran in memory and the folder on the disk, side by side on 16 cores each. A list's time is the median of nine requests.

| | 0.7 | 60285b49 |
| --- | --- | --- |
| **1 GiB on a disk,** s (target 5) | 15.6; 18.3; 14.5 | **10.6; 10.5; 12.9** |
| of that, to be accepted | 3.2; 4.0; 3.2 | 2.2; 2.1; 2.7 |
| to become readable | 10.9; 12.7; 10.0 | 7.5; 7.4; 9.2 |
| all nodes' CPU, s | 32; 38; 31 | 29; 30; 36 |
| the sender's resident MB before; at most | 32; 58 to 61 | 47; 79 to 85 |
| a synced copy, s | 0.5; 0.6; 0.5 | 0.6; 0.6; 0.7 |
| **Three messages behind 150,000,** ms: a token's in the outbox | 246; 281; 250 | 2.1; 2.8; 2.5 |
| a channel's there | 179; 189; 183 | 2.1; 2.4; 2.1 |
| a token's in the history | 178; 182; 166 | 1.6; 1.5; 2.0 |
| a part's in the inbox | 117; 123; 135 | 0.9; 1.5; 1.2 |
| the quickest of all 13 lists, and the slowest | 0.4 and 281 | 0.4 and 2.8 |
| **A file dropped behind 4,000,** s: it arrives | 22.0; 25.6; 23.9 | 5.9; 5.9; 5.8 |
| it is in `sent/` | 63; 67; 65 | 6.9; 6.9; 6.8 |
| the 4,000 are accepted | 17; 20; 19 | 18; 17; 18 |

A file's gain is mostly from more threads, since its CPU hardly fell. 0.7's folder runs were stopped at 100 s, before their last step had ended.

### Clients

`bench/clients/time_clients.py` at 60285b49. [The first ratios](clients.md#rates) were of a busy machine.

| notes a second, and over the bare API | Python | JavaScript |
| --- | --- | --- |
| send 200 B | 15,004; 13,916; 15,674 (0.76; 0.76; 0.74) | 13,575; 11,815; 13,642 (0.88; 0.95; 0.94) |
| consume 200 B | 22,963; 18,822; 22,403 (0.84; 0.78; 0.80) | 22,147; 23,387; 21,246 (0.92; 0.84; 0.67) |
| send 4 KB | 10,468; 10,412; 12,114 (0.77; 0.77; 0.94) | 11,224; 9,959; 9,881 (1.05; 1.07; 0.89) |
| consume 4 KB | 20,515; 18,717; 20,415 (0.78; 0.86; 0.78) | 17,378; 20,969; 19,542 (0.69; 0.91; 0.70) |

## Before early offers: 97feed7b to c0c6ce00

**The mission's p99 is 1.33 to 1.46 times its limit, and its median 2.1 times. Both are as in 0.7.** Nodes mostly wait for the network, so 15 to 22% less CPU shortens no wait.
One shared disk still makes p99 up to 20 times the limit, and one machine is full between two and three times the load. What has changed is the hard cases: saturated members, slow disks, long polls and the jam.

### How it was timed

    workloads/where_time_goes.py --seed N --scratch /dev/shm --lab BUILD/splitmesh-lab

The mission, the limit and a node's time are as in [the earlier method](#method). 0.7 is aee0668b with 0.8's shaper copied in. Both have thin LTO, 16 codegen units and the default sharing, and ran in turn, 0.7 first.
The machines are three virtual AMD EPYCs of 32 cores and 128 GiB, with Linux 6.18 and ext4, that ran nothing else, on hosts with other tenants. Programs ran from the disk. No run of the mission in these tables had a breach or left mail unread.

| machine | 0.8 | what | seeds |
| --- | --- | --- | --- |
| first | 97feed7b | slow syncs, long polls, floods | 93001 to 93003 |
| second | b0747404, with the change of e7a68a06 | the mission in memory, and more load | 93011 to 93013 |
| third | c0c6ce00 | the mission on disk, the jam, more floods | 93021 to 93023, and 93031 to 93033 for the jam |

**On the first machine 0.8's mission did not run.** Three runs failed to start, and a fourth left 114 messages unread. Offices could not start threads: the thread that counts commits had taken 3,600 nodes past the kernel's default of 32,768.
Since e7a68a06 the lab's nodes log without a thread, and the machine has 29,500, where 0.7 has 30,000. No smaller run could have shown that. 0.7's three runs there took 37.3 to 38.0 ms a message, at 1.41 to 1.45 times the floor.

**Not run:** the unshaped mission, and anything on several machines.

### The mission in memory

22,133, 22,097 and 22,279 messages.

| ms | p50 | p90 | p99 | the last |
| --- | --- | --- | --- | --- |
| **send to readable** | 174; 177; 171 | 452; 450; 472 | 1,504; 1,400; 1,669 | 11,775; 5,767; 10,467 |
| the same in 0.7 | 175; 176; 171 | 454; 451; 474 | 1,506; 1,402; 1,670 | 11,829; 5,771; 10,507 |
| the limit | 83; 83; 83 | 270; 267; 282 | 1,128; 957; 1,147 | 8,698; 4,121; 7,888 |
| **over the limit** | 2.1; 2.1; 2.1 | 1.67; 1.69; 1.67 | 1.33; 1.46; 1.46 | 1.35; 1.40; 1.33 |
| the ideal sender | 97; 97; 97 | 359; 360; 374 | 1,655; 1,316; 1,649 | 11,473; 5,642; 10,395 |
| phase 1: send to accepted | 2; 3; 2 | 4; 5; 4 | 9; 10; 10 | 20; 16; 17 |
| phase 2: accepted to readable | 172; 174; 168 | 449; 448; 469 | 1,496; 1,395; 1,666 | 11,761; 5,764; 10,450 |

Both versions beat the ideal sender's p99 on the first seed, so that is an estimate and no strict bound.

| % of the time | computing | waiting for a core | on disk | sending |
| --- | --- | --- | --- | --- |
| headquarters | 94; 107; 109 | 39; 47; 46 | 0 | 5.4; 5.3; 5.8 |
| another office | 0.27; 0.30; 0.37 | 0.16; 0.18; 0.21 | 0 | 2.0; 1.9; 1.9 |
| a relay | 1.11; 1.03; 1.04 | 1.51; 1.37; 1.49 | 0 | 0.27; 0.26; 0.25 |

The rest is waiting for mail or for a peer.

| means | all messages | the slowest 1% | the 1% furthest over the ideal sender |
| --- | --- | --- | --- |
| wait, ms | 261; 252; 265 | 2,852; 2,125; 2,817 | 1,290; 1,085; 1,109 |
| of that, the floor | 143; 135; 144 | 1,895; 1,478; 1,968 | 543; 405; 417 |
| the shares' further bytes | 46; 42; 45 | 760; 529; 685 | 103; 55; 54 |
| KB | 98; 97; 98 | 1,057; 926; 1,054 | 138; 49; 52 |
| % with an end on a satellite | 2; 2; 3 | 16; 15; 23 | 93; 97; 98 |
| % that are a pair's first in the run | 39; 39; 39 | 36; 32; 47 | 92; 90; 97 |

**The last were last for the same reasons as before.** The slowest had more work: they are ten times the mean size. The most delayed waited for a peer: they are first messages over a satellite.

| costs | 0.7 | 0.8 | 0.8 without huge pages | target |
| --- | --- | --- | --- | --- |
| CPU a message, ms | 41.1; 36.9; 38.9 | 32.0; 31.2; 32.8 | 35.3; 32.2; 34.7 | |
| over 0.7's | | **0.78; 0.85; 0.84** | 0.86; 0.87; 0.89 | 0.6 |
| the relays' part, ms | 15.1; 14.4; 15.0 | 12.5; 12.4; 12.8 | 13.8; 12.8; 13.6 | |
| syncs a message | 23.6; 23.2; 23.8 | **20.5; 20.2; 20.5** | the same | 12 |
| uplink bytes a byte | 1.68; 1.69; 1.68 | **1.69; 1.69; 1.68** | | 1.65 |
| the machine is idle, % | 34; 44; 39 | 55; 55; 53 | 47; 53; 50 | |
| peak resident MB: the median office | 38 | 51 | 38 | |
| the largest relay | 38; 39; 38 | 58; 59; 58 | 38; 39; 38 | 128 |
| headquarters | 124; 117; 119 | 130; 127; 135 | 118; 114; 118 | 512 |

**[Huge pages](cold-code.md) work on AMD, and save 9, 3 and 5% by themselves,** where a busy Xeon without link-time optimisation showed 15 to 20. Nodes had 32 to 36 MiB of `FilePmdMapped`.
The control is the same program run from `tmpfs`, where they had none. It always ran second. The added resident memory is the lab's program, held once for the machine.

#### Warm

One run of c0c6ce00 with `--warm`, on a fourth machine, with seed 93013. One message in ten was a first contact, and not four. All was read, with no breach.
p50, p90, p99 and the last were 150, 439, 1,550 and 9,417 ms, where the same seed cold had 171, 472, 1,669 and 10,467. That is **1.81 times the floor at p50 and 1.35 at p99, and the targets are 1.65 and 1.22.** 0.7 was not run warm.

### The mission on one disk

All 3,600 folders share one virtual disk, whose idle sync took 0.20 ms, and 0.36 at p99. The floor is 81 or 82 ms at p50, and 992, 1,089 and 1,077 at p99.

| | 0.7 | 0.8 |
| --- | --- | --- |
| p50, ms | 2,327; 754; 1,598 | 371; 1,225; 220 |
| p90 | 15,207; 2,569; 12,815 | 1,359; 14,315; 568 |
| p99 | 21,614; 6,448; 21,088 | 5,761; 21,613; 1,625 |
| the last | 24,093; 9,128; 23,811 | 11,979; 25,694; 11,844 |
| p99 over the floor (aim: 1.5) | 21.8; 5.9; 19.6 | **5.8; 19.9; 1.51** |
| to `accepted`: p50, ms | 635; 150; 408 | 64; 338; 6 |
| CPU a message, ms | 49.7; 46.9; 48.3 | 42.8; 47.4; 37.5 |
| syncs a message | 14.2; 18.9; 15.1 | 15.7; 15.2; 17.2 |
| KB written a message | 665; 740; 699 | 700; 588; 675 |
| headquarters is on disk, % | 96; 76; 96 | 92; 100; 46 |
| its part of the slowest 1%, % | 100; 100; 100 | 98; 100; 12 |
| the machine is idle, % | 0; 2; 0 | 0; 0; 34 |

**No gain is shown.** 0.8 was better in two pairs and worse in one, and the ranges overlap. In its worst turn the cores waited 56 s for the host, and 2 s in its best. Five runs of six had next to no idle time, so small causes have large effects.
A slower run merges more commits, so syncs and bytes compare badly here too.

### At two to four times the load

`--load L --links L --seconds 30`, in memory. One run each, of 0.8 alone.

| | twice | three times | four times |
| --- | --- | --- | --- |
| messages, all read | 33,338 | 49,873 | 66,911 |
| the floor: p50; p99, ms | 71; 625 | 66; 432 | 60; 417 |
| p50; p90, ms | 167; 395 | 8,131; 16,308 | 20,550; 28,142 |
| p99; the last | 1,101; 7,317 | 20,620; 22,628 | 33,970; 36,096 |
| p99 over the floor | 1.76 | 48 | 82 |
| CPU a message, ms | 25.3 | 22.2 | 21.8 |
| the machine is idle, % | 13 | 1 | 1 |
| headquarters computes; waits for a core, % | 106; 197 | 58; 462 | 39; 374 |

This is still the machine's limit: three times the load needs 37 cores. **The target of five times on one machine is missed.**

### The hard cases

| | 0.7 | 0.8 | limit or target |
| --- | --- | --- | --- |
| **A flood in memory:** notes that three members collect a second | 4,417; 848; 1,125 | 23,319; 15,337; 13,823 | |
| the same for one machine | 24,573; 23,928; 24,432 | 23,025; 20,353; 20,520 | |
| members over one machine | 0.18; 0.04; 0.05 | 1.01; **0.75; 0.67** | 1.0 |
| members' CPU a note, µs | 2,372; 12,275; 9,210 | 357; 526; 595 | |
| **A flood on one disk:** three members | 13,107; 13,749; 11,309 | 20,879; 22,025; 23,010 | |
| one machine | 24,594; 21,362; 22,731 | 24,533; 21,691; 23,754 | |
| members over one machine | 0.53; 0.64; 0.50 | **0.85**; 1.02; **0.97** | 1.0 |
| **Syncs of 50 ms:** a lone note is accepted, ms | 152 | 102 | 100: two syncs |
| it is readable | 457; 506; 457 | 205; 206; 206 | 200: four syncs |
| one sender's notes a second | 1,844; 1,487; 1,601 | 3,735; 3,685; 3,787 | 3,000 |
| **2,000 idle long polls:** a hub's CPU for a note, over that alone. Lists | 5.2; 5.6; 6.0 | 0.97; 1.01; 1.02 | 1.5 |
| claims | 10.7; 9.0; 9.9 | 0.99; 0.91; 1.04 | 1.5 |
| **A forwarder at 80%:** longest wait after a silent operator, s | 24; 14; 22 | 0.9; 1.5; 1.9 | 10 |
| after half speed for 3 s | 37 unread; 14 unread; 17 | 8.2; 8.3; 7.4 | 10 |
| the median of the last 10 s, over both faults | 3.4 to 5.1 | 0.14 to 0.15 | |

    bench/beside-nats/beside_nats.py --splitmesh BUILD/splitmesh --case flood [--no-nats] [--scratch /dev/shm]
    bench/scripts/time_slow_disk.py --binary BUILD/splitmesh
    bench/long_polls.py --splitmesh BUILD/splitmesh
    workloads/jam.py --seed N --fault operator --lab BUILD/splitmesh-lab     # and --fault dip

The floods' trials were called one by one, to give them new seeds. 0.8's third of each kind is from the third machine, with no 0.7 beside it. Slow syncs and long polls ran side by side on 16 cores each, and a version's six jams on 5 each.

- **One machine in memory may have lost something:** 6 and 15% in the two pairs, and the third run is as low. On disk it has not. That was not traced.
- **NATS JetStream wins the flood.** With three replicas that sync every write to the same disk, 2.15.1 collected 23,071 and 30,957 a second. The members, just before, collected 17,906 and 19,464: **0.78 and 0.63 times, where the target is 10.**
  With its default syncing it collected 39,885 in one run, which is all that was offered. Two more of its trials failed, one in the load generator and one as its cluster formed, and a third was not reached. NATS splits nothing into shares.

### What stands in the way

1. **The median** is the only mark beyond twice the limit. It did not move when CPU fell by a fifth, so it is round trips and detours.
2. **Syncs on a shared disk.** A message still takes 20, and headquarters waits for them. [They overlap now, but are hardly fewer](syncs-off-the-path.md).
3. **CPU, for more load on one machine.** Five times the mission leaves 11.5 ms a message, and a full machine takes 22. [Only fewer frames reach that](cold-code.md#what-binds).
4. **Not p99,** which is within 7% of the ideal sender's or below it. Only fewer bytes shorten it.

## Earlier: 4265d197 and 06ab0fcd

**The mission's p99 is 1.40 to 1.45 times its limit, and its median 2.1 to 2.3 times.** With folders in memory, nodes mostly wait for the network: an office computes for 0.4% of the time.
The slowest messages are large files on thin uplinks. One shared disk makes p99 4 to 16 times longer, and one machine is full at about twice the load. Headquarters' mail suffers first in both.

### Method

    workloads/where_time_goes.py --seed N --scratch /dev/shm --lab BUILD/splitmesh-lab

3,000 offices and 600 relays with six jammers, each a process, play 2 million messages an hour for 40 s, with up to 25 s to drain. Waits and times are those of the second half.
All builds have thin LTO and 16 codegen units. The machines are two virtual AMD EPYCs of 32 cores and 128 GiB that ran nothing else, on hosts with other tenants. Versions ran in turn, 0.7 first.

| machine | 0.7 | 0.8 | seeds |
| --- | --- | --- | --- |
| first | aee0668b | 4265d197 | 92001 to 92003 |
| second | aee0668b | 06ab0fcd | 92011 to 92013 |

The script differed from that of these commits in one way: it went on choosing nodes to watch until 10 s after the last had started. No run is left out, and **no run of the mission had a breach.**
Later commits of 0.8 changed how the store meets read errors and failed commits, and were not timed.

**The limit** is the floor, which `workloads/floor.py` counts from the same traffic. Each message is one unprotected copy that queues for its sender's uplink, crosses the direct path and queues for its recipient's downlink. Headers, relays, disks and computing are free.
No secret sharing can reach that. The **ideal sender** is the floor with each message as long as its shares and their frames, so it is the limit of this design without [key ahead](../docs/internals/protocol.md#key-ahead).

**A node's time** is sampled for headquarters and one node in 30. Computing and waiting for a core are the kernel's `schedstat`, summed over threads, so 100% is one core. On disk is the share of looks that found any thread in uninterruptible sleep.
Sending is the bytes of the whole run over the uplink's rate, for all nodes. These overlap, and the rest is idle: waiting for mail or for a peer.

### The table

06ab0fcd in memory, with seeds 92011 to 92013. All of 22,270, 22,343 and 22,044 messages were read.

| ms | p50 | p90 | p99 | the last |
| --- | --- | --- | --- | --- |
| **send to readable** | 172; 185; 184 | 457; 455; 454 | 1,418; 1,561; 1,397 | 10,453; 5,138; 5,779 |
| the limit | 82; 81; 82 | 275; 276; 259 | 981; 1,078; 1,000 | 7,846; 3,521; 3,628 |
| **over the limit** | 2.1; 2.3; 2.2 | 1.66; 1.65; 1.75 | 1.45; 1.45; 1.40 | 1.33; 1.46; 1.59 |
| the ideal sender | 95; 95; 96 | 367; 367; 354 | 1,362; 1,498; 1,365 | 10,341; 4,825; 4,771 |
| phase 1: send to accepted | 3; 2; 3 | 5; 5; 6 | 11; 12; 55 | 31; 19; 259 |
| phase 2: accepted to readable | 169; 183; 180 | 454; 452; 449 | 1,414; 1,558; 1,391 | 10,440; 5,125; 5,767 |

| % of the time | computing | waiting for a core | on disk | sending |
| --- | --- | --- | --- | --- |
| headquarters | 109; 115; 98 | 56; 73; 73 | 0 | 5.4; 5.1; 5.4 |
| another office | 0.38; 0.40; 0.39 | 0.38; 0.39; 0.57 | 0 | 1.9; 1.9; 1.8 |
| a relay | 1.07; 1.32; 1.34 | 1.95; 2.58; 3.90 | 0 | 0.25; 0.26; 0.27 |

The machine was 41, 32 and 38% idle. All nodes together took 37.2, 41.4 and 38.3 ms of CPU and 23.6, 23.3 and 23.5 syncs for a message, and offices sent 1.69, 1.68 and 1.70 bytes a byte.
The longest stalls were 3.2, 4.2 and 2.8 s. Over the whole run, p99 to `accepted` was 16, 16 and 28 ms.

#### Why the last were last

| means | all messages | the slowest 1% | the 1% furthest over the ideal sender |
| --- | --- | --- | --- |
| wait, ms | 257; 259; 262 | 2,391; 2,412; 2,273 | 1,314; 1,132; 1,228 |
| of that, the floor | 135; 136; 133 | 1,603; 1,658; 1,559 | 527; 418; 451 |
| the shares' further bytes | 42; 43; 41 | 580; 589; 550 | 112; 59; 66 |
| all else | 80; 80; 88 | 208; 165; 164 | 675; 655; 711 |
| KB | 95; 96; 95 | 982; 977; 1,037 | 78; 56; 77 |
| % with an end on a satellite | 2; 2; 2 | 15; 14; 18 | 90; 97; 95 |
| % that are a pair's first in the run | 39; 39; 39 | 35; 38; 37 | 88; 94; 95 |
| % to or from headquarters | 28; 28; 27 | 12; 5; 8 | 7; 13; 11 |

- **The slowest had more work.** They are ten times the mean size. Two thirds of their wait is the floor, a quarter is the shares' bytes, and under a tenth is anything else.
- **The most delayed waited for a peer.** They are small first messages over a satellite, whose round trip is at least 600 ms. So they seem to lose one round trip, which is inferred and not traced.
- The mean message loses about 80 ms beyond its bytes. Acceptance is 3 to 5 of them. The rest was not split into the detour through relays, first contacts and computing. [Simulated runs](figures-field.md#the-median) point to the detour: local mail goes abroad and back.

### 0.7 beside 0.8, in memory and on one disk

This asks what [the redo log](one-log.md) and the other fixes cost. The first machine, with seeds 92001 to 92003. Every run read all of its 22,390, 22,201 or 22,174 messages.
The disk is one virtual ext4 disk under all 3,600 nodes. When idle, an overwrite of 4 KiB and its `fdatasync` took 0.13 to 0.19 ms, and 0.23 to 0.34 at p99. The floors are 82, 83 and 82 ms at p50, and 1,094, 1,006 and 1,273 at p99.

| | 0.7 in memory | 0.8 in memory | 0.7 on disk | 0.8 on disk |
| --- | --- | --- | --- | --- |
| p50, ms | 179; 191; 184 | 179; 190; 184 | 2,173; 1,358; 1,187 | 3,017; 932; 1,535 |
| p90 | 464; 460; 452 | 463; 459; 452 | 14,618; 10,442; 4,864 | 16,816; 3,302; 12,056 |
| p99 | 1,488; 1,389; 1,766 | 1,484; 1,393; 1,773 | 21,529; 19,297; 7,579 | 23,055; 5,624; 19,647 |
| the last | 10,808; 6,718; 7,645 | 10,777; 6,715; 7,668 | 24,386; 21,977; 10,848 | 25,769; 7,769; 22,634 |
| p99 over the floor | 1.36; 1.38; 1.39 | 1.36; 1.39; 1.39 | 19.7; 19.2; 6.0 | 21.1; 5.6; 15.4 |
| to `accepted`: p50, ms | 2; 3; 2 | 2; 3; 3 | 577; 330; 240 | 829; 196; 370 |
| to `accepted`: p99 | 14; 10; 9 | 11; 9; 10 | 10,965; 5,415; 3,496 | 14,268; 2,504; 6,975 |
| longest stall, s | 2.8; 2.8; 2.6 | 2.7; 2.9; 2.7 | 34; 28; 13 | 38; 13; 32 |
| CPU a message, ms | 39.8; 37.7; 34.0 | 39.0; 35.7; 36.2 | 49.6; 47.9; 47.3 | 51.3; 46.6; 48.5 |
| syncs a message | 23.2; 23.3; 23.5 | 23.1; 23.3; 23.5 | 14.8; 15.9; 16.4 | 14.5; 16.6; 15.1 |
| KB written a message | | | 661; 710; 747 | 612; 727; 700 |
| a field office's peak memory, MB | 46; 44; 47 | 45; 44; 45 | 45; 43; 44 | 45; 43; 47 |
| a hub's | 116; 115; 111 | 111; 114; 115 | 250; 208; 201 | 229; 188; 218 |
| headquarters computes, % | 111; 104; 95 | 111; 97; 101 | 33; 45; 51 | 29; 55; 39 |
| it waits for a core | 58; 44; 38 | 53; 37; 42 | 102; 116; 126 | 99; 147; 108 |
| it is on disk | 0 | 0 | 98; 100; 100 | 95; 89; 100 |
| another office is on disk | 0 | 0 | 25; 17; 14 | 32; 11; 21 |
| a relay is on disk | 0 | 0 | 6; 8; 14 | 6; 7; 17 |
| the machine is in the kernel | 28; 24; 21 | 26; 23; 24 | 46; 47; 47 | 43; 47; 45 |
| the machine is idle | 35; 41; 49 | 36; 46; 43 | 0 | 0 |
| it waits for the disk | 0 | 0 | 18; 18; 18 | 18; 18; 19 |

**No cost shows.** In memory, waits are within 1%. On disk 0.8 was slower in two pairs and faster in one, among runs that vary fourfold, so a cost in waits could hide there. Bytes and syncs did not grow.

On disk, 97 to 100% of the slowest hundredth is headquarters' mail, of about the mean size. It has over a quarter of the messages, and its syncs queue with those of 3,599 other nodes. Real offices share no disk, so this is a worst case.
[Earlier builds of 0.6](results-0.6.md) had 4.2 to 9.7 times the floor, on another machine. They were not run in turn with these.

### More load

`--load L --links L --seconds 30`, in memory, on the second machine. One run each. An unread message was still queued or under way at the end, and counts as infinitely late.

| | 0.8, twice | 0.8, three times | 0.7, three times | 0.8, four times |
| --- | --- | --- | --- | --- |
| seed | 92013 | 92011 | 92011 | 92012 |
| unread | 0 of 33,052 | 0 of 50,511 | **2,703** of 50,511 | **4,255** of 66,998 |
| the floor: p50; p99, ms | 71; 535 | 63; 435 | 63; 435 | 58; 392 |
| p50; p90, ms | 176; 407 | 12,144; 19,883 | 21,857; 30,116 | 21,072; 29,799 |
| p99; the last | 1,104; 9,771 | 26,674; 29,845 | unread | unread |
| p99 over the floor | 2.06 | 61 | | |
| to `accepted`: p50; p99, ms | 6; 62 | 4,583; 11,429 | 12,216; 23,234 | 10,786; 22,752 |
| CPU a message offered, ms | 26.6 | 24.9 | 27.3 | 21.4 |
| syncs a message offered | 18.6 | 13.3 | 12.1 | 10.6 |
| the machine is idle, % | 9 | 1 | 2 | 1 |
| headquarters computes; waits for a core, % | 99; 230 | 36; 320 | 59; 564 | 35; 344 |
| a relay computes; waits for a core | 1.8; 9.7 | 1.5; 18.5 | 1.4; 18.1 | 1.6; 20.8 |
| headquarters' part of the slowest 1%, % | 21 | 100 | 100 | 100 |
| a hub's peak memory, MB | 135 | 404 | 367 | 415 |
| the lab's own clients were late by, p99, ms | 32 | 3,623 | 6,613 | 6,248 |

**This finds the machine's limit, and not the network's.** At the CPU measured, twice the load needs 29 of its 32 cores, and three times 42. Beyond that the kernel shares the cores among all threads, and headquarters gets a third of one where it needs more than one.
The lab's clients were late too, so those waits say little. 0.7's worse run is no gain of 0.8's: the cores waited 69 s for the host in its turn, and 20 s in 0.8's longer one.

### A saturated hub

[The same call as for 0.7](costs-of-0.7.md#a-saturated-hub), on the second machine with its seeds, and once more with all folders on its disk. Notes are checked for bytes and order, and not for secrecy.

| | 0.7 | 0.8 |
| --- | --- | --- |
| no members, in memory: read a second | 18,028; 23,998; 25,384 | 22,542; 21,361; 22,584 |
| the hub's CPU a note, µs | 309; 246; 236 | 262; 275; 256 |
| three members, in memory: read a second | 1,240; 1,159; 1,427 | 1,139; 1,839; 1,411 |
| their CPU a note read, µs | 8,155; 8,924; 7,425 | 8,750; 5,678; 7,319 |
| three members, on disk: read a second | 11,766; 12,843; 13,923 | **9,960; 5,717; 11,242** |
| their CPU a note read, µs | 663; 577; 531 | 652; 1,090; 627 |

- **On a disk, 0.8's members read 15, 55 and 19% less than 0.7's,** and the ranges do not overlap. They now write each page twice, and checkpoint a WAL of half the size. [A later trace](bytes-written.md#saturated-members) shows both.
- Without members, 0.8 read 11% less in the two later pairs, and 25% more in the first, where 0.7 had the busy host.
- Each turn of 0.8 began with two runs of the mission. 0.7's first began with one, and its others with none. That may count against 0.8 in all rows.
- **A wrong guess: that memory flatters members.** In both versions they read three to eleven times more on a disk. In memory they use as many cores or more for far fewer notes, so the work is wasted and not waited for.
  The "6% of one machine" that 0.7 reported holds only there. Slower syncs may hold the senders back, or make larger batches. It was not traced, and a faster disk might collapse in the same way.

### What to speed up first

1. **Members under overload.** Find what takes 6 to 9 ms a note in memory and 0.6 on a disk, and then what 0.8 lost on a disk. It is the largest gap that the shared machine does not explain.
2. **Detours and round trips, for the median.** It is the only mark beyond twice the limit, and nodes are idle, so less computing gains little. Split the 80 ms first. Two messages in five are first contacts in so short a run, so an hour's run should come before any change.
3. **What headquarters writes and syncs.** The network writes about 700 KB for a message of 96 KB. [Logging changed bytes alone](bytes-written.md) and [syncs off the path](one-log.md#what-is-left) are the next steps. Give headquarters a disk of its own to measure them.
4. **Not p99.** It is within 2 to 4% of the ideal sender's. Only fewer bytes on the uplink shorten it, and [key ahead has taken what is cheap there](figures-field.md#the-slowest-hundredth).

Loads beyond twice the mission need more machines, which these runs did not have.
