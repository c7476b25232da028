# Votes that the charter fixes: weighed, and not built

What was built in its place is in [anchor.md](anchor.md).

## The problem

The most votes of an operator are worked out from the fleet. A relay that is added on one side of a split can change that number there, and [both sides then have a quorum](bugs/reissue-1-one-more-relay-makes-a-second-quorum.md).
The plan was to fix the number in the charter, and to let a new relay vote only once a quorum has shown it. The condition was that no outage may stop more mail than it does today. The two cannot both hold without an anchor.

## The search

A model of `quorum.rs` in Python, not kept, drew 3,501 fleets with a safe plan: 4 to 12 operators, of which 40% had 1 to 4 relays and the rest 5 to 55. Relays were added on one side.
It tried 300 random splits, with six jammers on both sides, of each fleet whose number changed and of 3% of the others. So the counts are lower bounds, and are of fleets.

| relays added | 1 | 2 | 4 |
| --- | --- | --- | --- |
| the number changes | 415 | 666 | 1,014 |
| searched | 502 | 743 | 1,089 |
| two quorums, today | 190 | 451 | 947 |
| the same, with a safe plan on both sides | 32 | 86 | 307 |
| two quorums, with the number fixed and new relays voting at once | 0 | 154 | 691 |
| the fixed number stops an outage's mail, where today's carries it | 56 | 75 | 130 |

## What it shows

- **No rule that reads only the roster can close this at no price.** Take operators of 4, 14, 39, 24, 1, 29, 1 and 53 relays, and give the fifth another. One side has 3, 0, 0, 0, 1, 29, 0 and 38, the other 0, 13, 39, 22, 1, 0, 0 and 14,
  and six jammers are on both. Each side has a safe plan and a quorum, and cannot tell the split from the other's death. Whichever loses its quorum is an outage that stops more mail.
- A fixed number closes the case of one relay, and not of two. It also goes stale as the fleet changes, which is the last row. The root signs the charter before operators list their relays, and released charters have no number.
- So the waiting of new relays is the part that matters, and it is the same problem as `rebuilt_side_has_second_quorum`: a side with no quorum must not make one by its own signatures.

## For whoever builds it

By reasoning only:

- "A quorum has shown it" must be durable, and must reach new nodes. A relay that restarts, or starts from the new roster, knows no earlier fleet. Pongs are not signed, so there is no proof to hand on. It needs a signed statement in the roster, and the anchor is the natural signer.
- One step is not enough. If each node changes its count when it has seen the old quorum show the change, a split at that moment leaves the two counts on two sides. It needs both quorums in between, as Raft's change of members does.
- A young network's quorum is every operator, so waiting for it stops growth while one is down. The anchor's word would carry mail meanwhile.
- The leak needs "Published" on one side and confirmed rules on the other. A stricter count for "Published" alone stops no mail. It could demand that the rest be no quorum under any number within some relays of today's fleet.
  But pongs would have to give counts of relays in place of votes, and it would only move the bug past that many relays.
