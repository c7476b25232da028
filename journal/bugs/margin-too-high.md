# The margin promised more than the network had

**Found by.** An independent tester (a model).

| case | margin | operators whose loss stopped mail | state |
| --- | --- | --- | --- |
| Three of five operators have one owner. | 2 | 1 | fixed |
| The largest operator has lost most of its relays, and so its votes. | 1 | 1 | fixed |
| There is no quorum, and the anchor reaches only one of the office's four operators. | 1 | 1 | fixed |

**Cause.** Operators were taken to fail in the order of their live relays. But a plan does not miss the largest owner's, and a quorum does not miss an operator with no votes.

**Fix.** The plan's margin is the least over all owners, with the others failing by size. The quorum's goes by votes. `margin_counts_the_worst_losses` tests both.

**The third case.** An office took the anchor's word to outlast any loss of operators. It now counts, for each operator, its live relays whose last pong said that they hear the anchor, and more than the jammers must be left.
`margin_ignores_anchors_reach` and `with_no_quorum_the_margin_counts_only…` test it.

| option | cost |
| --- | --- |
| Each relay's last word | None, but the usual pings take minutes to come round a large fleet, and the margin is too high meanwhile. |
| Ping an operator's relays when one changes its word (not built) | A jammer buys a dozen pings with each lie, and every restart of the anchor makes every office ping every relay. |
| Each relay's last word, but none of an operator's if its last two say no (chosen) | No frame. An operator that the anchor reaches only in part may count for too little. |

**A wrong guess.** The first version passed in the simulator and failed the script. A relay that knows of no anchor does not call it away, so pongs from before the duty began counted as hearing it.
A word now counts only once the relay has shown lists in which the anchor acts. Relays with no such word are taken to fare as their operator's last two.
