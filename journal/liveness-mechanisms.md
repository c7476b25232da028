# Which ways of finding a dead link earn their place

**Decision.** Three went, one became a rule with no tuning value, and one was made cheaper. All doubts enter the failure detector by one call.
`LinkManager` is down from 33 fields to 20, of which the table, dialler, detector, rate estimator, readiness, reporter, survey and card each own their state.
Its tuning values are down from 88 to 71.

## Each one switched off in turn

Simulated with `--tcp-backoff`, one run each, on the link manager of `0be0663` with the first version of the new rates. A cell is the mean wait beyond the floor in ms,
and in brackets the messages that were over 1 s beyond it. An empty cell is within 1% and 2 messages of the first row.

| workload | options |
| --- | --- |
| cut | `mission.py --outage --seed 21 --offices 300 --seconds 50` |
| tenth | `silent-tenth --seed 22 --offices 300 --seconds 50` |
| outages | `outages --seed 26 --offices 300 --seconds 50` |
| partitions | `partitions --seed 24 --offices 100 --seconds 130` |

| switched off | cut | tenth | outages | partitions | verdict |
| --- | --- | --- | --- | --- | --- |
| nothing | 120 (17) | 134 (10) | 225 (128) | 1,767 | |
| A sender pings the lanes of lost shares | not run | 142 (19) | | 1,817 | kept |
| A recipient that misses shares pings every operator | not run | | 228 (130) | 1,931 | kept, for partitions |
| Ping what a peer's report lacks | not run | 153 (30) | 225 (131) | 1,828 | kept: the largest gain |
| Send the report round after losses | 132 (23) | 146 (21) | 230 (134) | 1,865 | kept for silence, and [put off for a crash](outage-at-peak.md) |
| Ping every operator after 7 resets | | | | | **deleted** |
| Ping the operator's other links after a loss | 123 (17) | | 233 (133) | 1,804 | kept, but only up to 7 |
| Ping every link after 7 losses | | 135 (11) | | 1,880 | kept |
| The same after 3, once in ten minutes | | | | 1,814 | **deleted** |
| An unanswered measuring ping raises a doubt | | | | 1,836 | kept: on real packets a change of address costs 8 s with it, and [cost 41](bad-networks.md) |
| Allow for others' lateness | | | | 1,804 | kept: [an overloaded hub](outage.md) lost a third of its links without it |
| Allow for the office's own lateness | | | | 1,964 | kept |
| A second of grace for a link that has just spoken | | | | 1,863 | **deleted**: its patience now starts from its last word |
| Nothing heard for 3 s is a cut | | | | 1,854 | kept, for the change of address |
| Only jammers heard for 10 s is a cut | | | | 1,957 | kept, with no value of its own |
| Time the sites again after a start | | | 229 (133) | 1,860 | kept, outside the detector |
| Redial silent links while mail is stuck | | | 286 (128) | 2,391 | kept |

`mass-loss` with power cuts and an overloaded headquarters moved by under 2% for every switch.

Two warnings. `partitions` is chaotic: every switch but one made it worse, so differences under about 10% there say little, and we ran one seed. And the simulator has no
processor and no packets, so the mechanisms that exist for those moved nothing in it. We expected to delete half, and could not on this evidence.

## What the rebuilt manager gives on the same runs

Other changes, to flow control among them, lie between these two.

| | cut | tenth | outages | partitions |
| --- | --- | --- | --- | --- |
| before | 120 (17) | 134 (10) | 225 (128) | 1,767 |
| `6de6000` | 116 (11) | 137 (16) | 218 (121) | **2,258** |

`partitions` got worse with the rebuild itself (2,163 at its first version). The likely cause is the next decision, but we did not run it apart.

## A blackout keeps its links

After 10 s of blackout the office dialled 144 links again, for about 1 MB, although none was broken: each had a frame in it, and TCP had backed off. Now a path that opens gives the
old connections one round trip to answer. If more than six do, and the cut was short, the rest are left to TCP.

| `blackout`, real packets | links dialled again | seconds until the file is read |
| --- | --- | --- |
| `0be0663`, one run | 144 | 2.8 |
| waiting for survivors only after the first redial had worked | 227 | 2.7 |
| **now**, three runs | 19, 8, 2 | 6.5, 4.4, 9.4 |

So this buys bytes with time. [A cap on TCP's pause](shared-links.md#a-blackout) later gave both.
