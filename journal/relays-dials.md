# A budget for relays' dials

**Problem.** Four operators restarted their relays in turn, on processors that 100 offices and 600 relays shared and used to two thirds. All mail stalled for 30 s under 52,000 dials, and connections grew from 63,000 to 85,000.
An independent tester (a model) found that, and took lanes' dials on demand for the cause.

**Decision.** A relay estimates how late its neighbours answer. All its dials share one budget that shrinks with that, and the waits that made it dial and ping again grow with it. [The guide](../docs/internals/relays.md#links) has the rules.

## The cause

`crates/lab/tests/sim/restarts.rs` puts all nodes on one simulated processor, which steady mail fills to 67%. A handshake costs each end ten frames. It jammed at the first try, at the full size (62,658 dials, and 28,744 links
between relays grew to 54,001) and with 30 offices and 240 relays, which takes 15 s of one core. A throw-away build counted dials by cause.

**Lanes were under 5% of them.** A relay doubts its quorum whenever it loses a witness. If the doubt lasts 4 s, a witness whose pong is 2 s late casts no vote, so the relay dials another: up to 22 in a round.
When *all* pongs are 2 s late, the new ones are too. No link is ever closed, and in doubt every link is pinged, so each round is dearer than the last. Real processes agreed: of 30,200 dials by relays after the first restart, 16,000 were for witnesses, 11,600 for siblings and 2,600 for lanes.

Three smaller things fill the processor in the first place:

- When an operator's relays start together, both ends of every pair dial. The higher slot waited 250 ms, which is less than a handshake takes.
- Each of 600 relays pings all its 43 or so witnesses when one link closes, though 22 votes are all that there are.
- One pong that is 2 s late has a relay ping all its siblings and witnesses, of which one is again late. This loop also holds [the forwarder's jam](jam-in-the-simulator.md) once offices' pings are rationed.

## What each change gains

Seed 1, with 30 offices, 240 relays and `--load 8`, before offices had a budget. The load ends 34 s after the first restart, so 31 s means that it never recovered. There were 7,000 to 7,400 links at first.

| changes, each with those above | relays' dials | links at the end | longest wait, s |
| --- | --- | --- | --- |
| none | 16,078 | 16,389 | 31 |
| the budget | 4,758 | 8,348 | 24.3 |
| A witness is replaced later by four times the lateness. | 4,057 | 7,647 | 23.0 |
| The higher slot waits while handshakes are under way, for 2 s at most. | 3,878 | 7,048 | 24.6 |
| Rounds of doubt are further apart by twice the lateness, and skip who has just vouched. | 3,830 | 7,005 | 22.8 |
| The first round of a doubt asks one witness for each vote. | 3,997 | 7,135 | 15.4 |
| A pong is missed later by four times the lateness, up to 4 s. Who has just vouched is asked again, since skipping them gained nothing. | 3,778 | 6,991 | 12.0 |

Alone, at half that load and with a first form of the budget, dials fell from 22,577 to 8,872 with the budget, and to 10,066 with the later replacement. The others did nothing alone.

**The roofline.** The restarted relays had half of all links, so about 3,600 dials are needed, and the offices need 2,400. With their pings that is about 7 s of the whole processor, or 20 s of its spare third.
So mail stays prompt only if the dials are spread over 20 s.

**Real processes are not yet judged.** Two runs of the tester's script, with development builds on four cores that other work had already filled, both left most mail unread.
With the changes, dials by all nodes peaked at 1,870 a second against 3,320, and connections ended at 63,000 against 83,000. The simulator's 12 s also misses the target of 10.

## What failed

| try | outcome |
| --- | --- |
| A new relay starts with a full budget. | It has made all its dials before the first answer tells it how late they are. Hence the 16. |
| A budget four times as steep, late from 250 ms, with 8 first dials | 16.4 s against 15.4, and the links were not all back 25 s later. |
| A window of dials under way (not built) | It clocks itself, but dials to a silent operator would hold its places, and it would slow every calm start. |

## Safety

No bound of the rules' confirmation has moved: testimony lasts 60 s, and a doubt 8 s. Asking fewer or later can only leave a relay unconfirmed. The one wait that bears on a cut is that for a missing pong, so it grows by one round at most,
and six jammers cannot lengthen it. It was a window of 2 to 6 s of age. A moving window could skip a ping, so each ping is now judged once, when it passes the mark.

## Seen beside it

The explorer's kept seed 1748, in which a stolen office floods a line of 0.4 Mbit/s, breached its bound on a wait with these changes: 11.3 s against 8.2. An earlier build breached it with all of them switched off
but for the order of dials and the judging of each ping once, and kept it with all switched on. So timing decides it, and the flood of a thin line is not cured.

## What an independent tester (a model) tried

All in the simulator, with 120 or 160 relays and two or three seeds. "Without" is the same build with no lateness and a budget that never binds.

| case | round trip between relays | without | with |
| --- | --- | --- | --- |
| A split takes five operators and the anchor: until the last relay stops confirming, and an office, s | 10 ms | 26; 26 | 24; 26 |
| | 0.8 s | 23; 26 | 37; 26 |
| | 1.8 s | 20; 18 | 24; 27 |
| The same through every operator | 10 ms | 25; 32 | 29; 25 |
| | 1.8 s | 45; 50 | 47; 53 |
| A relay starts with no anchor and four operators silent: until it confirms, s | 10 ms | 0.3 | 0.3 |
| | 1 s | 3.3 | 25 |
| The same with three operators and its 49 siblings silent | 10 ms | 0.3 | 11 |
| | 1 s | 3.3 | 24 |
| Notes between all pairs of nine offices that are each blocked from five operators: longest wait, s | 10 ms, 1.2 s, 2 s | 0.2, 6.7, 11.1 | the same |

Each figure is the worst seed's. So a split stops well within two minutes, and lanes lose nothing. **A start is slower** where dials go unanswered or paths are long, since a long path counts as lateness. That was left as it is: the relay is only unconfirmed meanwhile.
Lanes on 600 relays, and a stolen office that spends a late relay's budget, were not tried. Reading the code of a relay's skipped turns showed no timer that is missed.

## A reading of the lookouts

An independent tester (a model) read the change by which only three routine pings raise a doubt, and ran nothing. It found no way to confirm old rules for longer: what counts as a vote, and its life of 60 s, are unchanged.
A jammer that answers as a lookout goes to the back of the line, and one that does not raises the doubt.

It did find that a doubt can last longer. A jammer's pong can show the right lists and claim newer rules, or no lead. It then casts no vote, but passes for one that has, so honest relays of its operator are asked only as lookouts.
That matters only when so many operators are out that the jammers' votes are needed. The cure would be to judge a pong there as the count does.
