# Where the mission's time goes

**The mission's p99 is 1.40 to 1.45 times its limit, and its median 2.1 to 2.3 times.** With folders in memory, nodes mostly wait for the network: an office computes for 0.4% of the time.
The slowest messages are large files on thin uplinks. One shared disk makes p99 4 to 16 times longer, and one machine is full at about twice the load. Headquarters' mail suffers first in both.

## Method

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

## The table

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

### Why the last were last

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

## 0.7 beside 0.8, in memory and on one disk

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

## More load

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

## A saturated hub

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

## What to speed up first

1. **Members under overload.** Find what takes 6 to 9 ms a note in memory and 0.6 on a disk, and then what 0.8 lost on a disk. It is the largest gap that the shared machine does not explain.
2. **Detours and round trips, for the median.** It is the only mark beyond twice the limit, and nodes are idle, so less computing gains little. Split the 80 ms first. Two messages in five are first contacts in so short a run, so an hour's run should come before any change.
3. **What headquarters writes and syncs.** The network writes about 700 KB for a message of 96 KB. [Logging changed bytes alone](bytes-written.md) and [syncs off the path](one-log.md#what-is-left) are the next steps. Give headquarters a disk of its own to measure them.
4. **Not p99.** It is within 2 to 4% of the ideal sender's. Only fewer bytes on the uplink shorten it, and [key ahead has taken what is cheap there](figures-field.md#the-slowest-hundredth).

Loads beyond twice the mission need more machines, which these runs did not have.
