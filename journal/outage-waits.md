# The waits that outages still caused

**What it does.** Notes get half of the uplink from a long transfer. A backlog is not keyed for the first few relays that return. The queue that a short cut leaves is not
taken for loss. A plan that is too large for the memory waits 10 s, or its time to send, where it always waited 30. Each shortens its wait, and none ends it.
[A second pass](#a-second-pass) found the causes behind two of them, and shortened the stalls of satellite offices.

[The outages' figures](figures-outages.md) and [the page before them](outages.md#what-remains) gave the problems. Every figure here is from the simulator, and in the first four sections of one seed.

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
Such a plan escaped the wait for links, since it took under 2 s to send. So after a pair had had no plan, one that tripled its message waited four times its time to send, and 3 s at most.
The second pass replaced that rule.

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

## A second pass

Traces of the slowest messages led to four changes. A calm mission of 100 offices gives the same p50, p99 and bytes with them as without.

| change | what the trace showed | case | without | with |
| --- | --- | --- | --- | --- |
| A thin path drops a dear reserve | Through four operators, the reserve left a note 6 fragments in 60 shares. Two conversations then took most of 2 Mbit/s. | `country-blocked`, seed 52009, with all four changes: the longest stall of a note; of the file | 6.3 s; 75.6 s | 3.3 s; 34.3 s |
| A starved office links again from its first plan | An office announced 38 links, and had 162 half a second later. A peer had by then made 3.7 MB of 97 KB. | Eight messages of 60 KB: the longest wait, with no rule for the pair | 8.7 s | under 5 s |
| A recipient searches its links when its mail has gaps | A blocked recipient waited 2 s for an ask, and then took two rounds of pings. | Notes to a blocked satellite office, at three times for the block | 4.8 to 6.0 s | 2.8 s |
| A stalled first wave is rescued with no repair | Shares on lost lanes counted as on their way for one more round trip. | See below. | | |

The pair's own wait for returning links was forgotten whenever its office linked again. With the office's rule in its place, 9% of pairs on seed 52010, cut, are late, where 12% were with neither.
The longest wait stays at 13 to 14 s: [its uplink is full](figures-outages.md#what-a-link-rules-out).

Few of the mission's offices are on satellites, so we put a third of 16 there. The next table has 376 steady pairs from 32 outages: 4 or 6 operators or half the relays cut, or a country blocked.
A cell is the mean of each pair's longest stall in seconds, and in brackets the pairs over 5 s.

| build | no satellite, 156 | from one, 87 | to one, 98 | between two, 35 |
| --- | --- | --- | --- | --- |
| The second change alone | 1.49 | 3.62 (10) | 3.10 (5) | 5.92 (22) |
| All but the last | 1.49 | 3.27 (2) | 2.88 (1) | 5.17 (17) |
| **All four: kept** | 1.47 | 3.03 (1) | 2.58 (1) | 4.82 (12) |
| All but the last, and rescues avoid links in doubt | 1.42 | 3.26 (2) | 2.82 (1) | 5.04 (14) |
| The same for all small mail | 1.40 | 3.27 (1) | 2.79 (1) | 4.99 (14) |
| All four, and rescues wait until the doubts end | 1.45 | 3.47 (2) | 2.56 (1) | 4.89 (15) |
| All four, and a recipient reports its gaps unasked | 1.46 | 3.09 (0) | 2.57 (0) | 4.64 (10) |

Commit 2a401a76 has the fourth and last rows, and the first two below. None gained enough for its code.

| wrong guess | what showed it wrong |
| --- | --- |
| A far office should link for one more round of dials before it keys. | On seed 52010 the longest wait fell from 13.9 to 13.2 s, and late pairs rose from 9 to 10%. Seed 52011 did not change. |
| A cut's queue should drain more gently. | At 24 times for a cut of 1 s, a backlog on 5 Mbit/s lost 1.48 s on average, against 1.55 s, and at worst 3.0 s, against 2.7. Before either pass it lost 1.72 s. By satellite all three lose 2.2 to 2.3 s, and at worst 4.8. |
| Notes behind a file are a matter of turns. | Most of their wait came from their own reserve. |
| The last change gains nothing. | We nearly dropped it, since the worst of nine seeds was 4.8 s with it and 3.3 s without. The 376 pairs show its gain. |
| Any office that regains a plan should link again. | Explorer seed 6752 then passed its bound, so only a starved office does. On a later build, that seed's trace showed whole mail held for 10 s by a recheck of the time. |

`one_unsteady_operator_stays_out_of_plans` was not worked on, since that operator stalls no mail.
