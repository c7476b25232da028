# An ideal sender, and the last few percent of a burst

**Decision.** A plan also pays for its time on the slower office link. A train is shorter toward the end of a backlog.

## The yardstick

`floor.py` now also plays an ideal sender: first come, first served, with each message as long as its shares and headers. The first version gave every message a plan of its own, and `0be0663` beat it
by 8% on `long-bursts`, through its trains. So a message that queues now has a full train's overhead. The real sender can still beat it, by sending small mail first and key ahead.

All figures are simulated, with six jammers. `long-bursts` and `bulletins` have 600 offices. The mission has 200, for 400 s, on seed 514.

## Each change by itself

`long-bursts`, seed 511, on which we tuned:

| change | p99 over the ideal | p50, ms | bytes a byte |
| --- | --- | --- | --- |
| none | 1.070 | 649 | 1.573 |
| link time priced at 1, 3, 8 | 1.066, 1.061, 1.059 | 644, 636, 628 | 1.566, 1.559, 1.551 |
| bytes eight times as dear while others queue | 1.063 | 638 | 1.558 |
| messages of up to 1 MB may join a train | 1.057 | 727 | 1.560 |
| trains twice as long | 1.087 | 649 | 1.566 |
| trains half as long, with link time at 3 | 1.039 | 625 | 1.577 |

We expected longer trains to help, since they save headers. But a message waits for its train's end. With a backlog of B and headers of H, trains of √(2HB) make the sum least. That rule gave 1.039,
but split small backlogs too: 1.607 bytes a byte here, and about 0.02 more on the mission. Shortening all trains by 30% cost `queued-notes` 1.63 bytes a byte for 1.57. So the rule holds only down to half a train.

On the mission, wider plans reach for farther relays, and the median pays:

| `link_time`, `copy` | bytes a byte | p50 over the floor | p99 over the floor |
| --- | --- | --- | --- |
| 0, 60 (before) | 1.723 | 2.164 | 1.301 |
| 1, 60 | 1.702 | 2.235 | 1.301 |
| 2, 60 | 1.688 | 2.268 | 1.294 |
| 2, 15, with the unbounded rule for trains | 1.730 | 2.050 | 1.292 |
| **2.5, 40**, with the rule as kept | **1.697** | 2.201 | 1.292 |

A higher price for each kilobyte would also have saved bytes, but with more frames on fast links too, where a hub's thread is what binds.

## Result

| p99 over the ideal; seeds 511, 512, 513 | `0be0663` | now |
| --- | --- | --- |
| `long-bursts` | 1.072, 1.068, 1.036 | 1.050, **1.070**, 1.002 |
| its p50, ms | 675, 771, 668 | 628, 714, 620 |
| its bytes a byte | 1.565, 1.559, 1.568 | 1.581, 1.583, 1.595 |
| `bulletins` | 0.985, 1.035, 1.074 | 0.975, 1.026, **1.066** |
| its bytes a byte | 1.697, 1.696, 1.712 | 1.673, 1.672, 1.687 |

The target was 1.05, and one seed in three misses it in each case. The ideal sender has no commit, no detour through a relay and no first contact, which together are 50 to 150 ms. `queued-notes` paid for the shorter
trains: 1.596 bytes a byte for 1.566, and a p99 of 1.586 times the floor for 1.565.
