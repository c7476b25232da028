# Zones

**Problem.** Four members in two sites lost one site, and 36 of 200 accepted messages with it. An independent tester (a model) found it. A blob's two copies went to the member that took the send and
to the conversation's owner, wherever they stood, and the first three members voted. So a site could hold both copies, and a majority of the log.

## What was built

The log records a zone for each member. One function, `Spread::over`, turns the zones' sizes into the losses tolerated, the voters, the most votes in a zone, and the zones that a write needs.
A member without a zone counts as alone in one. With no zones at all that gives 0.5's numbers, so there is one path, and the simulators' 600 seeds passed unchanged.

| sizes | tolerates | votes | a blob needs |
| --- | --- | --- | --- |
| 2, 2, 2 | 2 | 2, 2, 1 | 3 copies in 2 zones, and gets 3 zones when it can |
| 3, 1, 1 | 1 | 1, 1, 1 | 2 copies in 2 zones |
| 2, 2 | 1 | 2, 2 | 2 copies in 2 zones |
| 2, 1 | 1 | 2, 1 | 2 copies, and gets 2 zones when it can |

## Choices

| question | taken | not taken, and why |
| --- | --- | --- |
| Are two zones preferred or required? | Required, and checked when the entry is applied. | A preference gives way to a holder that is late by 0.1 s, which is just what a failing line makes. |
| A zone goes dark. Do others take its votes? | Only up to the cap. | With votes 2 and 1 the office would bear one more member's loss. But nobody can tell a dark zone from a cut one, and if the zone with 2 then burns, one lost zone has lost mail. `a_zone_that_is_away_keeps_the_votes_to_outlive_another` is that run. |
| Two zones | Equal votes. Either one's loss stops the office, and loses nothing. | Votes 2 and 1, and waiting for the far zone only while it is in the view. The office then goes on without the small zone. But a site's line usually fails before its machines do, and it would accept mail alone meanwhile. No design goes on in both cases: each half of a split would. |
| Two zones, one of a single member | As without zones, and it says so. | Requiring both would stop three members for the loss of one. |
| Five members as 3, 1, 1 | Tolerates one, and a zone. | Five voters give the large zone a majority. |
| Members without a zone | Each alone, and nothing is promised. | All in one unnamed zone: while an operator sets zones in turn, the first member would get a copy of everything. |
| A copy that is surplus after a change | Kept until its mail goes. | Erasing needs another report, and proof that the other copies are sound. Third copies are kept too. |
| Three copies | Three zones if it can. | Two would save a crossing, and spare a small zone. A dark zone would then leave some mail on one disk for 30 s and more. |

`zone_can_be_lost` is derived at each tick from the votes that serve, the members with room, and the copies that their holders have read in this session. It needs both the applied and the latest membership, since a change of votes may yet be undone.

## Checks

`group/src/sim/zones.rs` loses a zone's disks at the instant that the group says it can. Placement's simulator does the same from seed 1000000000 on. `tests/bugs/zones` does it to real processes, with mail in both directions.

## In the lab

Only the end that dials knows which member it talks to, so it adds the zones' delay both ways. A greeting under TLS would have told the other end, but the administrator's commands dial the same port without one.

Six members in three zones, 200 messages a second of 4 KB to and from six offices. Each row is one run of a debug build, on 32 cores with a load of 100 to 400. They show that the knobs act, and are no measure of speed.

| run | read | p50 to `accepted` | p99 of the wait, each 10 s |
| --- | --- | --- | --- |
| no delay, no rate | 2,000 of 2,000 | 64 ms | 534 ms |
| 10 ms one way. The first zone is dark from 12 s to 28 s, and one member returns empty | 9,000 of 9,000 | 116 ms | 816, 1,825, 752, 743 and 751 ms. The longest stall was 2.1 s. |
| 20 Mbit/s for each member | 2,000 of 2,000 | 59 ms | 3,694 ms |
| 2 Mbit/s for each member | It had not ended after 130 s, and was stopped. [The lab was at fault](bugs/zones-lab-line-starves-pulses.md). | | |

A run in lockstep hung meanwhile, on an older bug. Once a member's group had stopped with a put under way, the writer's timer fired again and again. It is no longer set then.
