# What is left of bursts, bulletins and outages

**Decision.** A backlog counts once toward stock. A plan's time on the uplink is priced by all the offices that have mail under way. Trains stay as [they were](lean-bursts.md).

All figures are simulated, one run each, on the seeds that had missed: `long-bursts` 512 and `bulletins` 513 with 600 offices, `queued-notes` 5, and the mission 514 with 200 offices for 400 s. None was run on real processes.

| change | case | p99 over the ideal | bytes a byte |
| --- | --- | --- | --- |
| **A backlog counts once toward stock** | `queued-notes` | 1.137, the same | 1.607 to **1.579** |
| | the mission | 0.935, the same | 1.698 to 1.696 |
| with the next change | `long-bursts` | 1.070 to 1.069 | 1.584 to 1.518 |
| **Link time is priced by the recipients** | `bulletins` | 1.066 to **1.053** | 1.687 to 1.671 |
| Trains that make the sum of waits least | `long-bursts` | 1.070 to 1.053, and p50 715 to 668 ms | 1.584 to 1.593 |
| | `queued-notes` | 1.137 to 1.157 | 1.579 to 1.606 |
| The same, as if a full train waited behind, with both others | `long-bursts`; `bulletins`; `queued-notes` | 1.050; 1.050; 1.140 | 1.521; 1.667; 1.583 |

## Stock

Six transfers earned stock, so one burst of 700 notes ended with 95 KB that nothing spent. Now only a transfer that finds none under way counts.

## Bulletins

A country office on 100 Mbit/s gave each copy 156 shares, as suits a lone message on a fast link. The ideal sender gives all that queues the overhead of a full train, which mail for different offices can reach only by wide plans. What
remains near p99 is first contact over a satellite: three crossings, where the ideal has one.

## Trains

We modelled a sender with no cost but real trains. It is already 1.03 to 1.05 times the ideal, whose queued messages have a full train's overhead and never wait for its end. So 1.05 leaves about 1% for commits, relays and control frames.

| rule, in that model; the mean of four seeds | p99 over the ideal | p50, ms |
| --- | --- | --- |
| as kept | 1.038 | 572 |
| messages of up to 1 MB may join | 1.038 | 584 |
| trains down to a third of the limit | 1.038 | 546 |
| notes may follow a file past the limit | 1.036 | 572 |
| the cuts that make the sum of waits least, by dynamic programming | 1.032 | 522 |

The last was built, and reached 1.050. It was left out: the test of urgent notes behind a crowd on 384 kbit/s then gave 4.128 s against its limit of 4.125, and we did not find why. It is the thing to try again.

## Outages

With 300 offices on seed 515, p99 among offices that were both up was 1.11 times the calm run's. Of the 15 messages that the outages pushed past the calm p99, 9 were due within 3 s of a country office's start, and waited about 2 s for its
links. The floor makes no links. Two were in flight when an operator went dark. Nothing was changed.
