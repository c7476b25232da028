# Judging lanes through an outage

**Decision.** Pings that find an outage are followed by a search of every link. Relays that come back from one must prove steady. An office with too
few links finds their return sooner. [docs/internals/links.md](../docs/internals/links.md#liveness) has the rules. [Rescues](rescues.md) and the anchor removed the stalls that lasted
as long as the outage; this page is about the seconds that were left.

## The problem

A p99 of a whole run hid outages, so reports now give the longest wait beyond the floor. Unless a row says otherwise, it is `variants.py` with 30 offices, 144 relays,
six jammers and an outage of 40 s, simulated with `--tcp-backoff`. A cell is the longest stall of a pair of small messages in seconds, on seeds 11 and 12, which we also tuned on.

| case | before | after | p99 over the survivors', after |
| --- | --- | --- | --- |
| 2 operators cut | 49.0, 1.7 | 2.0, 2.0 | 1.00 |
| 4 killed | 47.7, 52.1 | 3.1, 0.9 | 1.00 |
| 4 paused | 44.0, 42.8 | 3.9, 1.9 | 1.00 |
| 6 cut | 45.7, 46.4 | 3.6, 3.6 | 1.00 |
| a region cut | 44.0, 41.9 | 3.7, 3.5 | 1.01 |
| half killed | 45.2, 43.1 | 1.1, 2.6 | 1.01 |
| half cut | 46.4, 44.7 | 2.3, 3.4 | 1.01 |
| a country blocked, 240 relays | 43.3, 46.2 | 2.3, 3.3 | 1.00 |
| too few, killed: from their return to each pair's first reading, median (longest) | 3.7 (12.9), 2.8 (12.5) | 1.5 (6.0), 1.2 (4.9) | |
| too few, cut | 5.5 (9.5), 5.3 (11.5) | 1.7 (6.7), 1.2 (5.4) | |
| one operator flaps: p99 over its staying out | 1.73, 2.26 | 1.05, 1.00 | |
| offices' links drop for a second | 2.8, 1.3 | 2.8, 1.2 | |

In 20 runs of four of those rows on five other seeds, nothing failed, and the longest stalls were 4.4 s for small messages and 7.4 s for any.
A calm minute gives the same p50, p99 and bytes as before, and an idle office the same 239 bit/s.

Real processes, a debug build, 120 relays, one run each, on 32 cores with a load of 100 to 400 from other work. Nothing failed.

| case | stall of small messages, s |
| --- | --- |
| before, on 144 relays: 4 paused; a country blocked | 44.3; 55.9 |
| 6 paused; a region cut; half cut | 4.4; **5.3**; **5.8** |
| too few, killed: median (longest) | 2.9 (5.7) |
| on an earlier build: 2 cut; 4 killed; a country blocked; 2 flapping | 4.4; 0.8; 2.8; 2.5 |

## Each change switched off alone

Three seeds a row (41 to 43), or two with 600 relays. "Late" counts messages over 1 s beyond their floor.

| change | case | without | with |
| --- | --- | --- | --- |
| Search every link after an outage | half cut; 4 paused | 126; 112 late | 95; 103 |
| Compare many suspects with the links last heard | the same | 106; 115 late | 95; 103 |
| Send a repair again when its lanes die | a region cut | 40 late | 26 |
| Returning relays must prove steady | 2 flapping | 58 late, 4.2 s | 11, 1.6 s |
| An outage's late pongs do not lengthen the patience | 6 flapping | 458 late | 227 |
| Scouts take turns, and one answer has all dialled | too few, killed | median 2.5 s, longest 6.7 | 1.1, 4.7 |
| Dial afresh what has hung since before the return | too few, cut | 1.6 s, 6.0 | 1.3, 4.8 |
| Stand-ins after about 5 s | 6 killed, 600 relays | mean 84 ms beyond the floor | 76 |
| The card after 5 s | a country blocked | 115 late | 107 |
| Ask again when many links are lost | half cut | 89 late | 95: no gain |
| Announce links that return | too few, killed | 1.1 s, 4.6 | 1.1, 4.7: no gain |
| Trust no card in a scattered outage | half killed, 600 relays | 2 late | 1: too few to tell |

The last three stay for cases that these seeds lack: a wide ask that is lost whole, a recipient that alone was short of links, and many first contacts.

## Wrong guesses, and what was dropped

| guess | what showed it wrong |
| --- | --- |
| Suspects can be compared with each other. | When all are dead none is overtaken, and the verdict waits for another round. |
| Reports go round at once. | Their pause was counted from the office's start, so in its first 30 s a second report waited 26 s. |
| Unanswered measuring pings would find an outage early. | They are too rare to change any figure. Dropped. |
| Plans should distrust a peer's links to operators that the sender has lost. | Six runs were the same without it. Dropped. |
| A short cut inflates the reported loss. | Ignoring those pongs changed nothing. Dropped. |
| Peers that lack an operator show that it is out for all. | A blocked country's offices then kept each other from signing cards. Only other sites count. |
| Control frames should avoid links that are in doubt. | Two tests of thin links and healthy pairs went past their bounds, and a jammer that answers early is never in doubt. Dropped, after the tables of stalls above were measured. |
| Any silence excuses the pings that met it. | A link that fell to 80 kbit/s built a queue of 17 s. The silence must be longer than a fall to a sixteenth explains. |
| After a cut, sending should wait for what went into it. | It gained 0.2 s on 5 Mbit/s, and misjudged a link that slows and one that loses packets. It is the commit "Try holding the uplink back for what went into a cut". |

## What remains

- A blocked office on a satellite link stalled for 5.6 s on one of four seeds. Each step costs a round trip of 0.7 s.
- After too few relays, such an office sends within 5 s, but its first mail is read after 5 to 6. Between two of them it took 8.4 s on an earlier build.
- A cut of 1 s costs a backlog on an uplink of unknown rate 0.6 to 1.9 s on 5 Mbit/s (up to 2.3 before). On a satellite it costs up to 4.5 s, and once cost 12.
- No outage was played with thousands of offices, and only "too few" for five minutes.
