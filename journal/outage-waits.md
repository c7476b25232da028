# Four waits that outages still caused

**Decision.** Notes get half of the uplink from a long transfer. A backlog is not keyed for the first few relays that return. The queue that a short cut leaves is not
taken for loss. A plan that is too large for the memory waits 10 s, or its time to send, where it always waited 30. Each shortens its wait, and none ends it.

[The outages' figures](figures-outages.md) and [the page before them](outages.md#what-remains) gave the problems. Every figure here is of one seed in the simulator. None is of real processes.

## Notes behind a file

A transfer gives way to smaller ones for four times its own time to send, and then kept the whole uplink to its end. Where notes fill most of a thin link, the file has
hardly moved by then. Now, once larger mail is 64 KiB ahead of waiting notes, the two take turns byte for byte.

| 2 Mbit/s by satellite, four operators | longest stall of a note, s: before | after | of the file: before | after |
| --- | --- | --- | --- | --- |
| `country-blocked`, seed 52009 | 19.0 | 6.3 | 60.3 | 75.6 |
| 1 MB, and a note of 4 KB every 250 ms | 3.7 | 3.0 | 46.3 | 47.7 |
| every 225 ms | 9.8 | 5.7 | 51.4 | 58.1 |
| every 200 ms, as in the test | 17.9 | 6.2 | 56.8 | 68.5 |
| every 160 ms | 20.2 | **18.6** | 57.1 | 68.2 |

So the file pays for it. The last row gains little. Our guess, not checked, is that its notes gather into trains of over 64 KiB, which no longer count as notes.
A first test had 1 Mbit/s and a note every 200 ms. Its notes waited 52 s before and **63 s** after, so the rule does not help a link that is so overloaded.

## The first plan after too few relays

Waiting mail was keyed the moment that 33 lanes made a plan safe. In a trace, 106 of 1,111 sharings had `k` under 4, so 60 KB became up to 2 MB, and others queued behind it.
Such a plan escaped the wait for links, since it took under 2 s to send. Now, after a pair has had no plan, one that triples its message waits four times its time to send, and 3 s at most.

| from the relays' return to a pair's first reading | before | after |
| --- | --- | --- |
| eight messages of 60 KB on 10 Mbit/s: the longest, s | 8.6 | 1.4 |
| `too-few`, seed 52010: pairs over 5 s, of 321 | 46 | 38 |
| the longest, s | 12.3 | **13.6** |
| uplink bytes for each byte | 2.47 | 2.13 |

Of the eight slowest that remain, seven begin with a message of 300 KB or more, and one is between two satellites.
The rows of seeds 52009 and 52010 were played with both rules above, and with the wait of 3 s that is dropped below.

## Large mail when half the operators go

The 30 s were the wait of a plan whose shares would take most of `memory_mb`. We tried 3 s, or an eighth of the time to send: 4 MB over 48 relays then took 14.5 s, against 41.5 s.
That failed two tests. A sender passed its memory in an outage of 12 s, and a message took a wasteful plan though its relays had come back.
So the wait is now the time to send, from 10 to 30 s. The price is that an outage of 10 to 30 s can now take a fast sender past `memory_mb`.
The cure is to make shares a few stripes at a time. `large_mail_waits_only_seconds_for_half_the_operators` is expected to fail until then.

## A cut of a second

Pongs behind the cut's queue come scattered, which counted as loss. So the rate fell up to three times, to a fifth, and two shortfalls then held each rise to a quarter.
At eight times for the cut, a backlog on 5 Mbit/s lost 1.2 to 2.5 s, and over 1.6 s at four of them. Now no round counts as lossy until that queue has drained.
It then loses 1.1 to 1.8 s. One time is still over 1.6 s, so the test is still expected to fail, and by little. A satellite was not measured.
