# Jammers that answer pings early

**Decision.** A site's delay is that of its 7th quickest link, and a relay is judged silent only when 7 others have
answered later pings. A small site counts by pings that its relay could not have foreseen.

## The problem

A pong carries nothing from its ping, so a jammer can send pongs all the time, and seem to be no distance away. The
shortest trip set a site's delay, so six jammers, each alone in a site, won the control lanes. We also found that one
early pong "overtook" every honest ping in a full queue, and so convicted those relays.

## Options

| option | verdict |
| --- | --- |
| A nonce in each ping | Not built. It is the plainest cure for early answers, but not for a near jammer that names a far site, which needs the 7th link anyway. Add it if the wire is opened again: it would replace the last row. |
| The 7th quickest link, and the farthest site's delay for sites with fewer | Built first. The mission's p50 went from 170 to 182 ms. We blamed stale first pings. The cause was an honest site of 20 relays, near some offices that had under 7 links to it: their 4 KB messages took 200 ms for 153. |
| **The same, but a small site counts by a link's second-shortest trip, leaving out its first ping and any relay that ever sent a pong unasked** | Kept. p50 is 170 ms again. A jammer must guess twice when a ping leaves, and never guess wrong. |

The figures are simulated, one run each, on a mission workload of 24,884 messages.

Timing 7 links a site again three times after each start, with the pings that measure rates, took that workload's upkeep from 4.7 to
8.1 MB. Now one link a site is timed, and all 7 only while they disagree, and declared rates are checked half as often: 6.1 MB.

A silent relay now costs 8 pings to convict and not 1. A sweep of the operators is its own quorum.
