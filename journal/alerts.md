# Failures, times and a busy fraction

**Decision.** The store's one writer of outbox rows times each step and names each fate. The busy fraction is read from the kernel at a scrape. Neither
adds a command or a frame.

## The problem

An independent tester (a model) let a message pass its deadline, and found no metric and no log line. Nothing showed how near a hub was to its limit.

## Where a fate is seen

| option | verdict |
| --- | --- |
| A counter in the protocol's office | The store decides failures, in expiry and in settling, and the office hears only of some. |
| A new `Change` | It would go to every office and through the simulator, for something that decides nothing. |
| `Commit::update_outgoing` | Chosen. Every change of progress passes it, and its list of changed messages is announced only once durable and, at members, matched. |

Every member counts all of its office's mail. Counting only at a conversation's owner would let sums work, but a failure just before that member's death would raise nothing.

## Times

Dates alone are too coarse for a wait of 20 ms: the offset to network time is set again at each expiry, by a command that may linger for 30 ms. Running time alone leaves out a
weekend switched off. So a message is timed by running time within the start that accepted it, and by the larger of the two after that. The times are in no digest, since
members may upgrade at different entries. Mail from before 0.6 has none: its collection would pass for its delivery.

They are three varints and four tags in a history block, which is 7 to 16 bytes a message before compression. That is counted and not measured.

## The busy fraction

| option | verdict |
| --- | --- |
| Timers round each thread's wait | Two clock readings a turn in six loops. The store's thread would read 100% from the first overlap of two syncs, far below its limit. |
| The process's CPU time | A hub stops at one full thread, which is 3% of 32 cores. |
| `/proc/self/task/*/schedstat` | Chosen. It costs nothing between scrapes, covers threads that are added later, and counts the wait for a core, so a crowded machine shows too. |

A debug build on a crowded machine (a load of 150 on 32 cores) read 0.21 for its main thread at 18 messages a second, and 0.68 when offered four times what it delivered.
Most of both was waiting for a core, and the relays on that machine were as starved. A slow disk shows in the commit histogram instead, and slow links in that of delivery.
The threshold of 0.8 is a convention, and was not fitted to a hub at its limit.

## The rule that missed

`increase(failed[15m]) > 0` misses the commonest failure at a field office. Deadlines pass while it is off, the messages fail in its first second, and the first scrape already
reads 1. Starting each series at 0 does not help, since nobody scrapes the 0. The rule therefore also fires on any count within 15 minutes of a start, by `uptime_seconds`.
The same holds for `store_rolled_back` among the warnings.
