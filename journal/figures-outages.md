# The outages' table

## At 7777bc0c

No message failed or went unread in any run, and no promise was breached. **The table does not hold in full.** Offices on satellite links miss it, and so does the return from too few relays.
[The fixes](outage-waits.md) were made on other seeds than these.

    workloads/outages.py --simulate --seed 64000 --seeds 30 --seconds 60

Each run has 30 offices, 240 relays, six jammers and 12 steady conversations. Relays are killed, paused and cut by turns. The outage lasts only 20 s, to save processor time.
A cell is the worst of 30 seeds. [The method](#method) defines the words.

| out | seeds that hold | small stall, s (5) | other stall, s (10) | p99 over the survivors' (1.15) |
| --- | --- | --- | --- | --- |
| 2 operators | 30 | 4.2 | 4.3 | 1.10 |
| 4 operators | **28** | 4.6 | 4.2 | **2.37** |
| 6 operators | 30 | 3.6 | 6.8 | 1.08 |
| a region | 30 | 4.5 | 4.5 | 1.05 |
| half of all relays | **29** | **5.8** | 5.8 | 1.06 |
| a country blocked | **25** | **6.0** | 8.6 | **1.28** |
| too few, from their return (5) | **16** | **10.2** for any pair | | |

| miss | seeds | what it was |
| --- | --- | --- |
| A small stall of 5.0 to 6.0 s | half: 64006; country: 64002, 64004, 64006, 64027 | Each has a satellite link. Two came just after the block was lifted, for no known cause. |
| p99 of 1.21, 2.37 and 1.28 times | 4 operators: 64013, 64020; country: 64020 | Of 300 messages, p99 is about the third slowest. One or two were slower than in the control, by 0.1, 0.9 and 2.1 s. We did not trace why. |
| Too few | 14 seeds | The slowest pair has a satellite link in each. Ten were cuts, and four were kills. No cut held, and every pause did. |

Seed 64020 was then played with outages of five minutes. The first six rows held, with stalls of 3.7 s and 6.8 s and a p99 of 1.01 times at most.
Too few **missed:** 5% of pairs took over 5 s, up to 10.2 s.

### On real processes

The same networks and outages of 20 s, in a release build with `opt-level` 2 and no link-time optimisation. Folders were in memory, and the 32 cores had a load of about 100 from other work.

| out | seed | how | small stall, s | other stall, s | p99 over the survivors' |
| --- | --- | --- | --- | --- | --- |
| 2 operators | 63001 | paused | 1.5 | 1.5 | 1.03 |
| 4 operators | 63001 | cut | 3.2 | 2.4 | 0.99 |
| 6 operators | 63001 | killed | 1.6 | 1.8 | 1.04 |
| a region | 63001 | paused | 1.2 | 0.9 | 1.00 |
| half of all relays | 63001 | cut | 3.3 | 3.5 | 1.02 |
| a country blocked | 63000; 63001 | | 3.2; 2.6 | 5.0; 3.4 | 1.00; 0.47 |
| too few | 63001 | paused | 2.8 for any pair | | |
| too few | 63000 | killed | **7.7** for any pair | | |

In the last row 78% of pairs were late. Its 210 relays had to start on that busy machine, which may be the cause. The 0.47 shows how noisy the machine was.

### What a link rules out

Four operators of 20 relays give `z` = 20 + 26, and at most `k` = 80 − 6 − 46 = 28. So any safe plan is 80 / 28 = 2.86 times its message.
Seed 52009 sends 1.34 MB from 2 Mbit/s. That takes 15.3 s against 5.4 s unshared, which uses up the 10 s before any header. Its notes need a fifth of the link or more,
which makes it 13.5 s. No design meets the target there. The file now stalls for 34 s, as it does in the control, so that bound explains only part of its wait.

The other misses are not forced. After too few relays, one office had 13.1 MB waiting on 10 Mbit/s, which is 14.5 s of shares. Its link was full, and it sent small mail
ahead of another pair's large first message. A satellite office dials a scout and then the rest, at three round trips of 0.6 s each, and then needs a grant: 4.2 s before any share.

## At 698576f0

The rest of this page is of outages of five minutes on real processes, before those fixes.
In 32 runs, controls included, no message failed or went unread, and no promise was breached. Two targets are missed.

| case | target | result |
| --- | --- | --- |
| The calm mission | no slower | holds |
| 2, 4 or 6 of 12 operators, a region, or half of all relays | stalls of at most 5 s for pairs of small messages, and 10 s for others | holds: 3.8 s and 4.6 s |
| The same, after the first 10 s | p99 within 1.15 times the survivors' | holds: 1.02 at most |
| A country reaches only four operators | both of those, for its offices | **missed on one of two seeds:** 19.3 s, 58.2 s and 1.29 |
| Too few relays | mail moves within 5 s of their return | **missed in all three runs,** judged at the reader: 5 to 11% of pairs take longer, up to 14.4 s |
| Two operators come and go | no worse than their staying out | nearly: stalls are about as long or shorter, and p99 is 2% and 6% higher |

All are release builds with no link-time optimisation and 16 codegen units, on a virtual machine with 32 AMD EPYC cores that ran nothing else.

## The calm mission

`workloads/measure.py mission --seed 31417 --seconds 40`: 3,000 offices, 600 relays and six jammers. The two commits took turns, with no warm-up.
Each played three times with all folders on one disk. The first two of those were each followed by a run with `--scratch /dev/shm`; time did not allow a third.
Every run read all 22,125 messages. The tenth that the taps kept shows no breach and no rescue.

| each run, on one disk | before, 044dab49 | 781621d4 |
| --- | --- | --- |
| p50 wait, ms | 1,821; 1,325; 1,029 | 967; 1,449; 896 |
| p99 wait, ms | 16,236; 9,332; 8,437 | 8,389; 13,964; 7,369 |
| p99 wait in the second half, ms | 15,612; 6,731; 4,617 | 3,320; 14,599; 4,077 |
| p99 to `accepted`, ms | 8,092; 4,620; 4,392 | 4,374; 6,125; 3,437 |
| CPU a message, ms | 48.8; 48.1; 47.4 | 47.3; 49.1; 47.3 |
| uplink bytes for each byte | 1.697; 1.703; 1.702 | 1.701; 1.700; 1.699 |

| each run, in memory | before, 044dab49 | 781621d4 |
| --- | --- | --- |
| p50 wait, ms | 192; 191 | 191; 191 |
| p99 wait, ms | 1,450; 1,442 | 1,444; 1,434 |
| p99 wait in the second half, ms | 1,343; 1,330 | 1,329; 1,330 |
| p99 to `accepted`, ms | 20.1; 15.4 | 15.2; 16.2 |
| CPU a message, ms | 38.5; 37.0 | 37.5; 37.9 |
| uplink bytes for each byte | 1.687; 1.687 | 1.687; 1.687 |

The floor's p50 is 80 ms and its p99 1,024 ms. On one disk the waits vary twofold from run to run, and show neither a gain nor a loss.
In memory p50 and p99 agree to about 1%, but there a sync costs nothing, so an added one would not show.

## Outages

### Method

The commit is 698576f0. Each row is one run on a new seed, and none was repeated or left out:

    workloads/variants.py KIND W --seed SEED --operators N --how HOW --offices 30 --relays 240 --seconds 340
    unshare --net sh -c 'ip link set lo up; target/release/splitmesh-lab run W --out R --data /dev/shm/NAME --drain-s 45'

A run has six jammers, 12 steady conversations and 9,334 to 10,111 messages, all of which the taps kept. The outage lasts from 20 s to 320 s.
A control has `--survivors` and the same traffic. A region is the European relays of six operators.

Nine networks ran side by side, with their folders in memory. The five runs marked "disk" ran together on one disk instead.
The processors were 81 to 88% idle on average, and at least 20% in every 2 s. The lab's clients were 2 ms late at p99, and no node crashed unplanned.

A **stall** is a message's wait beyond its floor, and a cell is the longest of the whole run. "Small" pairs send nothing over 64 KiB. The target allows other pairs
their rescue's time on the link, which is not taken off here. p99 is of the messages due from 10 s into the outage until its end. The sums use `measure.py`'s definitions.

### Operators, a region and half of the relays

| out | seed | how | small stall, s | other stall, s | p99, ms | over the survivors' | rescues |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 operators | 52002 | killed | 0.3 | 1.8 | 479 | 1.00 | 0 |
| | | paused | 2.5 | 1.8 | 476 | 1.00 | 18 |
| | | cut | 1.2 | 2.8 | 478 | 1.00 | 16 |
| | | survivors | 0.3 | 1.8 | 478 | | 0 |
| 4 operators | 52004 | killed | 0.7 | 2.6 | 472 | 0.99 | 1 |
| | | paused | 1.9 | 2.6 | 474 | 1.00 | 42 |
| | | cut | 2.2 | 2.6 | 472 | 0.99 | 43 |
| | | survivors | 0.7 | 2.6 | 475 | | 0 |
| 6 operators | 52006 | killed | 1.0 | 3.3 | 652 | 1.00 | 11 |
| | | paused | 2.1 | 4.5 | 657 | 1.00 | 50 |
| | | cut | 1.8 | 4.5 | 656 | 1.00 | 48 |
| | | survivors | 1.2 | 3.1 | 655 | | 0 |
| 6 operators, disk | 52026 | cut | 2.1 | 4.6 | 657 | 1.01 | 54 |
| | | survivors | 0.8 | 4.4 | 651 | | 0 |
| a region | 52007 | killed | 1.0 | 3.0 | 636 | 1.00 | 0 |
| | | paused | 3.8 | 3.0 | 635 | 1.00 | 2 |
| | | cut | 2.6 | 3.0 | 638 | 1.00 | 2 |
| | | survivors | 1.0 | 3.0 | 636 | | 0 |
| half of all relays | 52008 | killed | 0.9 | 4.0 | 537 | 1.00 | 2 |
| | | paused | 1.4 | 4.0 | 544 | 1.02 | 18 |
| | | cut | 2.2 | 4.0 | 535 | 1.00 | 20 |
| | | survivors | 0.7 | 4.0 | 535 | | 0 |

### A blocked country

| seed | blocked | small stall, s | other stall, s | p99 of its offices' mail, ms | over the control's | p99 of all mail, ms | rescues |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 52009 | for 5 minutes | **19.3** | **58.2** | 6,030 | **1.29** | 5,395 | 47 |
| | always | 16.9 | 72.0 | 4,666 | | 4,386 | 0 |
| 52029, disk | for 5 minutes | 2.7 | 6.2 | 747 | 1.01 | 831 | 51 |
| | always | 0.6 | 6.2 | 742 | | 831 | 0 |

On seed 52009, 74 messages of small pairs stalled for over 5 s. Both longest stalls are of mail from `field-00010`, a blocked office on a satellite link of 2 Mbit/s, which
sends two of the steady conversations. One is a file of 1.3 MB, due at 122 s with a floor of 5.7 s. The other is a note of 4 KB to another office, due at 172 s.
That is long after the block began, and the control stalls on the same file. So it points to the cost of sending through four operators on a thin link, and not to finding the outage.
The simulator, on a build about half an hour older, repeats both stalls on that workload (18.9 s and 60.3 s). There the office sends 70.9 MB for 8.9 MB of mail,
which fills 83% of its uplink over the whole run.

### Too few relays

All but 30 relays are out. The time runs from their return until a waiting pair's first message is read, less that message's floor.
So it includes queueing behind other pairs' five minutes of mail. When each office began to send was not measured.

| seed | how | first reading of all, s | median, s | longest, s | pairs over 5 s | of those, with no satellite link | rescues |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 52010 | killed | 1.0 | 2.2 | **12.5** | 36 of 321 | 13 | 1 |
| 52022, disk | paused | 1.5 | 2.1 | **14.4** | 16 of 321 | 16 | 0 |
| 52011 | cut | 1.1 | 2.2 | **10.7** | 22 of 330 | 16 | 20 |

The longest stalls, outage included, were 311, 304 and 306 s for small pairs, and 303, 305 and 308 s for others.

### Operators that come and go every 2 to 5 s

| operators | seed | how | small stall, s | other stall, s | p99, ms | over their staying out | rescues |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 52002 | killed | 0.3 | 1.8 | 488 | 1.02 | 0 |
| 2 | 52002 | cut | 1.0 | 1.8 | 505 | 1.06 | 19 |
| 1 | 52001 | cut | 2.4 | 1.8 | | | 0 |

The last row has no p99, since a mistake in the measuring script left its control unplayed.

## Limits

Most rows have one seed, and the blocked country shows how far two can differ. No outage was played with more than 30 offices.
The lab gives offices their links' rates, which a default install does not.
Short trials of the scripts, with 120 relays on a busy machine, are not listed.
