# Results of 0.8

**The mission's median is 10% shorter than 0.7's, and its p99 is the same. Both miss their targets.** CPU is 0.84 to 0.92 of 0.7's, and 1.4 times `baseline`'s.
**On one shared disk, p99 is 4 to 6 times `baseline`'s,** which it was meant to match. No run breached a promise. Only overloaded hubs left mail unread, still queued when their runs ended.

## Method

Five virtual AMD EPYCs of 32 cores and 128 GiB ran nothing else, on hosts with other tenants. No run failed to end, and none is left out.

| machine | 0.8 | what |
| --- | --- | --- |
| A | 7a617e75 | one disk, the jam, slow syncs, default floods, a first run of each hub case |
| B | 7a617e75 | `hub-part` beside older builds |
| C | eddecf20 | outages, key ahead, idle bytes, NATS, members' costs |
| D | a03876cb | the mission in three versions, short shares, warm, more load, more hub cases |
| E | 7f25d619 | a large file, channels |

0.8 is plain `cargo build --release`. 0.7 (aee0668b) has the same profile and 0.8's shaper. `baseline` (40e1f5a) has the same profile and its own shaper. All played 0.8's workloads.
The mission is `workloads/where_time_goes.py`, with bytes and memory taken from the same record. NATS's trials were called one by one, to give them new seeds. Disks were first written over with 40 GiB, at 809 MB/s on A.

**Not timed again:** long polls (97feed7b), and backlogs and clients (60285b49). [Their runs](where-the-time-goes.md) precede the last changes to memory. No figure of members here has the cap on members' shards, 6b659f36.
0.6's rates of 2 to 12 members on many machines left the performance page, and are in [its results](results-0.6.md#members).

## The mission

D, seeds 95601 to 95603, with 21,921, 22,088 and 22,096 messages. Each seed began with another version, and short shares ran after all three.
The floor is 80, 81 and 83 ms at p50, and 1,138, 1,028 and 1,135 at p99. The ideal sender has 94, 94 and 98, and 1,564, 1,417 and 1,557.

| | `baseline` | 0.7 | 0.8 | 0.8, short shares |
| --- | --- | --- | --- | --- |
| p50, ms | 182; 188; 181 | 180; 183; 177 | 162; 163; 160 | 132; 131; 123 |
| p90 | 448; 463; 480 | 432; 450; 463 | 384; 403; 410 | 302; 323; 319 |
| p99 | 1,791; 1,565; 1,743 | 1,563; 1,491; 1,526 | 1,557; 1,483; 1,522 | 1,259; 1,187; 1,224 |
| longest stall, s | 5.0; 4.7; 5.0 | 3.2; 4.6; 4.7 | 3.2; 4.6; 4.7 | 1.9; 2.9; 2.2 |
| p99 to `accepted`, ms | 10; 14; 8 | 14; 43; 38 | 10; 55; 49 | 11; 13; 17 |
| bytes a byte | 1.680; 1.672; 1.681 | 1.688; 1.682; 1.686 | 1.691; 1.685; 1.689 | 1.278; 1.279; 1.275 |
| CPU a message, ms | 22.9; 23.6; 22.4 | 38.0; 38.1; 35.3 | 31.9; 34.2; 32.3 | 22.6; 22.1; 21.6 |
| the hub's, for each of its messages | 4.0; 4.1; 4.0 | 6.8; 6.9; 6.3 | 6.7; 7.1; 6.6 | 3.7; 3.6; 3.5 |
| syncs a message | not counted | 23.6; 23.7; 23.5 | 21.4; 21.5; 21.4 | 21.3 in each |

The median is 1.93 to 2.03 times the floor, where [other seeds](where-the-time-goes.md#full-and-short-shares) gave 1.83 to 1.91. Its gain over builds without early offers is the same, so we take the difference for the seeds' and the machine's.

| varied | machine, seeds | p50, ms | p99, ms | p99 over the floor | CPU, ms | idle, % |
| --- | --- | --- | --- | --- | --- | --- |
| warm | D 95111 | 144 | 1,433 | 1.28 | | 67 |
| twice the load | A 95101; D 95102, 95104 | 151; 158; 161 | 963; 964; 956 | 1.82; 1.78; 1.76 | 25.1; 25.5; 23.8 | 14; 15; 17 |
| three times | D 95103 | 8,874 | 22,695 | 50 | 22.6 | 1 |
| a simulated hour of 62 offices | C 95201 to 95203 | 141; 145; 143 | 1,305; 1,340; 1,321 | 1.25; 1.27; 1.34 | | |

Three times the load is 1,680 messages a second at 22.6 ms, or 38 cores. The target of five times is missed. The simulated hour is worse than 0.6's 1.22 to 1.23, on other seeds. The two were not run on the same ones, so a loss is not ruled out.

### On one disk

A, seeds 95021 to 95023, 0.8 first in each pair. An idle sync took 0.12 ms. All was read.

| | 0.8 | `baseline` |
| --- | --- | --- |
| p50, ms | 572; 682; 707 | 193; 202; 199 |
| p99 | 9,432; 6,682; 9,236 | 1,682; 1,603; 1,423 |
| over the floor | **8.6; 6.1; 10.0** | 1.54; 1.47; 1.54 |
| p50 to `accepted`, ms | 134; 161; 166 | 4; 3; 4 |
| CPU a message, ms | 43.5; 43.8; 45.0 | 23.5; 24.2; 26.3 |
| syncs a message | 15.7; 17.0; 16.5 | not counted |
| KB written a message | 678; 644; 648 | 558; 544; 537 |
| headquarters is on disk, % | 96; 96; 94 | 15; 21; 18 |
| a relay is on disk, % | 17; 18; 18 | 0 |
| the machine is in the kernel; idle, % | 46 to 47; 0 | 17 to 20; 63 to 69 |

Bytes differ by only a fifth, so we suspect the number of syncs. The disk adds 12 ms of CPU to 0.8's message, and about 2 to `baseline`'s.
**A lead that was not followed:** 0.8's relays wait for the disk a sixth of the time, and `baseline`'s never. They sync what they witness. Putting their folders alone in memory would show their part.

## Headquarters

| case | build, machine, seed | result |
| --- | --- | --- |
| `hub-part --drain-s 10` | 0.8, A, 95031 | **12,444 unread,** p50 13.3 s |
| | 0.7, B, 95031 | 4 unread, p50 8.4 s, p99 83 times the floor |
| | 5324dbd4, B, 95031 | p50 4.6 s, 46 times |
| | 0.8, B, 95032 | p50 5.1 s, 53 times |
| | 0.8, D, 95035 | p50 0.15 s, 1.33 times |
| with `--load 6` | B 95033; D 95034 | 1.26 times in both |
| `overload-crowd --once --rate=10000`: read a second in each third | 0.8, A, 95042 | 1,440, 5,244, 5,580 |
| | 0.7, B, 95042 | 1,850, 4,867, 4,998 |
| at 25,000 | A 95041 | 1,378, 1,359, 4,457, with a peak of 280 MB |
| | D 95043 | 2,210, 3,600, 9,116, and 290 MB. Its budget is 268. |
| `roll-call --seconds 20` | A 95071; D 95072 | 2.89; 2.57 times the floor |
| `hub-cpu --seconds 12` | A 95081; B 95082; D 95083 | 4.09; 3.51; 3.61 ms |
| | 0.7, B, 95081 | 3.23 ms |
| `hub-cpu-notes` | A 95091; D 95092 | 2.11; 2.12 ms, where 0.6 had 1.6 to 1.7 on another machine |
| `member-dies`, killed | A 95051; D 95052 | 122; 98 ms to `accepted` |
| silent | A 95061; D 95062, 95063 | 858; 787; 720 ms. p99 grew by 0.5 to 0.7 s. |
| three members on a disk, at loads 2 and 6 | C 95502; 95506 | 11.8; 6.4 ms a message, 99; 247 MB/s, and peaks of 130; 173 MB |

- **`hub-part` has two states.** While it keeps up, the state machine takes 0.37 ms a message. In all four slow runs it took 0.60 to 0.64, which is a whole core, with 8 to 10 others idle. What tips it was not traced.
- **A wrong guess: that the first run was a regression,** since 0.7 once held 1.3 times. 0.7 fails on that seed too. The two ran on different machines, so that does not show them equal.
- **A hub's CPU has not fallen,** and is 9% above 0.7's in the one pair.

## Floods and NATS

| a second | machine, seeds | three members | one machine | NATS, every write | NATS by default |
| --- | --- | --- | --- | --- | --- |
| notes, on a disk | C 95401 to 95403 | 23,501; 23,069; 22,619 | 23,297; 23,222; 22,614 | 32,086; 33,851; 33,154 | 39,713; 39,810; 40,039 |
| the recipient's CPU, µs | | 305; 303; 303 | 223; 214; 226 | 274; 264; 260 | 281; 282; 279 |
| notes, in memory, with default `threads` and `memory_mb` | A 95011 to 95013 | 17,039; 13,673; 18,019 | 10,845; 10,753; 10,769 | | |
| the mission's sizes | C 95411 to 95413 | 2,253; 2,048; 2,479 | | 1,156; 1,156; 1,272 | |

In the second search for the mission's sizes, the cores waited 135 s for their host. The ratio of 1.8 to 1.9 is under 0.6's one run of 2.1, by about one step of the search.

## Outages, the jam and small things

Real outages had seeds 95210 to 95212 on C, beside the simulated hours and idle offices. Seed 95212 made both misses of the table: 6.1 s with four operators cut off, and 14.9 s in the blocked country, where its control had 14.2.
After too few relays, the last pair took 5.4, 8.6 and 18.9 s, and 3, 9 and 4% of pairs were late. 0.6's one seed had 6.4.

| simulated, seeds 95300 to 95329 | 2 operators | 4 | 6 | region | half | country |
| --- | --- | --- | --- | --- | --- | --- |
| worst stall of small pairs, s | 3.7 | 5.3 | 4.4 | 2.5 | 6.1 | 8.3 |
| of others | 9.3 | 5.4 | 15.1 | 4.5 | 8.6 | 30.4 |
| the control's | 9.4 | 5.3 | 13.2 | 4.4 | 7.3 | 38.2 |
| worst p99 over the control's | 1.16 | 1.15 | 1.10 | 2.09 | 1.02 | 1.13 |

168 of those 180 met the targets, and 172 of 0.6's, on other seeds. After too few relays, the worst pair took 14.5 s.

- **The jam** (A, 95001 to 95003): 6.5, 1.5 and 2.1 s after a silent operator, where c0c6ce00 had 0.9 to 1.9. The 6.5 was not traced. After a dip, 7.3, 6.1 and 8.9.
- **Syncs of 50 ms** (A): unchanged, at 205 to 206 ms and 3,612 to 3,803 notes a second.
- **1 GiB** (E): 11.5, 10.8 and 9.8 s, beside synced copies of 0.5 to 0.7. **80 notes** took 32, 21 and 31 ms on one channel, and 32, 22 and 30 on 80.
- **A lone note** cost 5.27, 5.29 and 5.27 bytes a byte on A, against the published 4.65. We suspected key ahead. But 0.7 gave 5.27 too, and the old figure was of 120 relays, where the script's default is 60.
  With 120 it is 4.67 three times, counted on a busy machine at 7a617e75 without LTO. A form of 1.7 MB costs 2.85 MB there, and 4.8 to 4.9 with 60. The script misses most of its first note, and takes the median of nine.

## The rooflines

| figure | roofline | from |
| --- | --- | --- |
| The mission's waits | the ideal sender | `workloads/floor.py`, for the same traffic. It is [no strict bound](where-the-time-goes.md#the-mission-in-memory). `hub-part` borrows the 1.3 of the faster links, and the simulated hour the mission's median. |
| Bytes a byte | 1.28 | The widest safe plan on 240 links, before headers |
| CPU a message | 7 ms | 108 shares at a bare forwarder's 23 µs, with 2.6 ms of TLS and 1.9 of coding, tags, signatures and plans, from a profile of 0.7 |
| Syncs | 3 | Accept, deliver and collect. [Today's promises need more](syncs.md#the-roofline). |
| KB written | 761 | [Bytes written](bytes-written.md), which counts calls and not what reaches the disk |
| A lone note; an idle office | 4.05; 2.4 MB | [No header at all](share-headers.md); [keeping NAT mappings](rest.md) |
| A flood | 40,000 a second | 25 µs a note in the one thread that applies them |
| The mission's sizes at members | 4,100 a second | The body, half as much key and two copies are 336 KB, on [a disk of 1.37 GB/s](beside-nats.md#twenty-senders) |
| 1 GiB | 4 s | [17 s of CPU on six cores, the upload and the read](large-file-speed.md#the-roofline) |
| A dip of the forwarder | 1.1 s | Mail comes at 0.8 and leaves at 0.5, so the packet that leaves at 3 s came at 1.9 |
| Return after too few relays | 4.2 s | [A satellite office's dials](figures-outages.md#what-a-link-rules-out) |
| The state machine; a roll call; a silent leader | 0.1 ms; 1.7; 0.6 s | [A busy hub](busy-hub.md#the-roofline); [its link](crowded-hub.md#the-targets); [silence](members-add-up.md#silence) |
