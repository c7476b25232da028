# A first contact's offer goes ahead of the challenge

**Decision.** A sender learns its recipient's incarnation from its own nearest relays, and offers to that one at once. The challenge stays, and no longer holds up the mail.
It does nothing for a sender on a satellite. [The guide](../docs/internals/protocol.md#sessions) has the rules.

## The problem

A first message needed three trips: the opening, the challenge and the offer. [Runs at the target's load](zone-outage-at-scale.md#the-ten-minutes) had shown that on satellites. The simulator showed it on land too.
These are the medians of the wait beyond the floor, in ms, for messages under 16 KB (`mission.py --offices 600`, seeds 1101 and 1102).

| | part of all mail, % | the mission: before | now | `--load 10 --links 10`: before | now |
| --- | --- | --- | --- | --- | --- |
| known pairs on land | 19; 22 | 17 | 17 | 32 | 32 |
| first contacts on land | 13; 9 | 151 | **68** | 121 | **71** |
| the recipient is on a satellite | 0.6; 0.4 | 660 | **129** | 660 | **62** |
| the sender is | 0.3; 0.1 | 653 | 661 | 660 | 660 |

At ten times the load 1.73% of all mail passed 1.5 times the floor's p99, and 1.52 of those were first contacts over a satellite. Then 0.70% did: 0.45 from senders on satellites, and 0.11 whose mail is larger than a first window.

## What the challenge protects

1. The offer was made after this start of the recipient. So no replay delivers what an earlier start skipped or showed, and then forgot.
2. The sender has stored which incarnation may show the mail. So the next one vouches for it, or the mail is marked.
3. The speaker is later than any incarnation of the sender that the recipient knows.

The first needs only that the offer names the incarnation, which is random. The third is empty if the recipient knows of none. **The second is what rules out the other designs.**

| option | verdict |
| --- | --- |
| Prove freshness by network time | No promise may depend on clocks. |
| Prove it by counters of seven relays that both offices have heard | It would serve satellite senders too. But the sender could not name who may have shown the mail, so a first message to an office that is off, and has ever crashed, would be marked. |
| Meet likely peers ahead | By arithmetic, meeting all hubs removes a seventh of the first minute's first contacts over satellites. Most are between siblings, which no roster shows. Meeting a whole site costs about 1.5 MB at each start, on the dearest links. |
| Tell every office of every start | Each office's idle bytes would grow with the network. |
| **Ask near relays for the incarnation** | Built. [We had rejected it](first-contact.md#how-the-sender-can-know-without-asking) for the link report, where a lie strands mail. Here a lie makes an offer that nobody takes. |

Only the last was built. Seven relays must agree, since the sender stores the name, and a false one would mark its mail.

## What review changed

An independent reviewer (a model) tried to refute the argument, and it stood, with conditions.

- **Members take no early offer.** It names no term, and they keep one incarnation through many owners of a conversation.
- **A parcel from another incarnation voids it.** That check went by the adopted incarnation, and here there is none.
- **A later incarnation must echo the early offer or a later frame.** The opening asks nobody to vouch, so its answer would mark mail after a clean restart.

We took out, one at a time, the check of the name, the stored contact and that last rule. Each failed a test in `first_contacts.rs`.
The reviewer would have had relays answer only for links that they have just heard. An office at rest is silent for hours, so that would lose most of the gain.

## Result

`splitmesh-lab sim --seed 1`, with 600 offices and 600 relays, on workloads that were not tuned to. Waits are those of each run's second half. Each cell has 5324dbd4 and then 05d87fa1. All mail was read, with no breach.

| workload | p50 over the floor | p90, ms | p99 over the floor | bytes a byte | offices' frames a message |
| --- | --- | --- | --- | --- | --- |
| The mission for 50 s, seed 7702 | 2.07; **1.89** | 448; 399 | 1.41; 1.41 | 1.677; 1.679 | 125.9; 129.4 |
| seed 7703 | 2.10; **1.88** | 443; 391 | 1.42; 1.42 | 1.676; 1.678 | 125.6; 129.1 |
| seed 7702, `--warm` | 1.75; 1.75 | 410; 378 | 1.31; 1.31 | 1.645; 1.645 | 158.3; 159.5 |
| `--load 10 --links 10` for 12 s, seed 7712 | 2.56; 2.52 | 287; 201 | 2.87; **1.41** | 1.687; 1.688 | 107.7; 110.5 |
| seed 7713 | 2.70; 2.60 | 272; 203 | 2.92; **1.42** | 1.708; 1.710 | 106.4; 109.3 |

The mission's p99 is large mail on thin uplinks, so it does not move. Nor does the warm median, which is [detours](prices-on-fast-paths.md). The simulator has no members here, and its processors and disks are nearly free.

One run on real processes (40 offices, seed 7720, a very busy machine, and with design A of the prices) had five first messages to satellites. The four small ones took 429 to 468 ms, where they had taken 957 to 1,123.
The fifth, of 267 KB, needed a grant and gained nothing. The full mission was not run with early offers.

## What it costs

- Nine questions, nine answers and one control frame for each first contact.
- One more commit at the sender, off the path: relays do not know the recipient's store, so the contact is written twice.
- **A needless mark in one more case.** Relays hold a link for up to five minutes after its office has lost power. A first message in that time is marked `redelivered`, as a known pair's is for the whole outage.

## Crowds

The first version offered early on two lanes, for backlogs too, and wherever a relay was 5 ms away. Five simulator tests failed, so we ran them on four seeds, with the offer and without.
By then it took one lane, and only mail that fits a first window.

| test | without: seeds that pass | with |
| --- | --- | --- |
| A downlink falls to a twentieth | 2 | 4 |
| Urgent notes among backlogs | 4 | 4 |
| An overloaded hub lets urgent mail pass | 2 | 3 |
| A roll call on shared processors | 3 | 2 |
| A crowded hub works off its backlog | 4 | 0: as quickly, but with 6% less work, which the test takes for no crowd |

**Three of these pass by their seed, with or without this change.** We saw no harm to a crowd. No test was changed.
A sender whose relays are all within 12 ms now makes no early offer. That has two reasons: its commit costs about what it saves there, and those tests, whose relays are 10 ms away, then run as before.
So they do not meet an early offer, and the explorer does. The price is that such a sender's first message to a satellite still takes three trips.

The test of a busy network with three faults at once then failed, at 10.27 s against 10. Its offices have all met before it measures, so early offers only change its random draws.
On ten other seeds its longest wait was 6.6 to 13.5 s without them, and 7.1 to 10.8 with them, and three were over 10 s each way. So that bound is missed on some seeds with or without them. Its packets are dropped most during the round of link reports.

## On real processes, with faults

An independent tester (a model) put both offices 20 ms from their relays, and held all that the recipient sent. Mail that is shown then has come under an early offer.

**There was none at first.** The sender needs shares on their way, and so a recipient whose card has `blocked`, if only as `none`. `up` and a plain enrolment leave that unknown.

With such cards, three messages on two or three channels were shown in each case, but for two with a deadline. Then came one of these, and more mail on six channels.

| who | fault |
| --- | --- |
| the recipient | A stop, a kill, a wipe, an old disk or a twin. A kill or an old disk with the mail then held by a mailbox. |
| the sender | A wipe, an old disk or a twin. A kill beside the recipient's old disk. |
| the mail | A cancel, also beside an old disk or a mailbox. A deadline beside a wipe. |
| one step earlier | The recipient is paused before the offer reaches it, and then either office is stopped, killed or rolled back. |

Nothing came twice without a mark, out of order, or after a plain `failed`, and nothing stuck. With relays or a recipient of 0.7 no mail was shown early, and all came by the challenge.
With 6 of 48 relays on 0.7, one pair of two showed mail early. `early_offer_outlives_a_lost_disk` keeps one case.
Mail that is accepted after the early offer has left waits for the challenge, unless its channel was listed. Members were not tried on real processes.
