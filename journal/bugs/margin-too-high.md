# The margin promised more than the network had

**Found by.** An independent tester (a model).

| case | margin | operators whose loss stopped mail | state |
| --- | --- | --- | --- |
| Three of five operators have one owner. | 2 | 1 | fixed |
| The largest operator has lost most of its relays, and so its votes. | 1 | 1 | fixed |
| There is no quorum, and the anchor reaches only one of the office's four operators. | 1 | 1 | open |

**Cause.** Operators were taken to fail in the order of their live relays. But a plan does not miss the largest owner's, and a quorum does not miss an operator with no votes.

**Fix.** The plan's margin is the least over all owners, with the others failing by size. The quorum's goes by votes. `margin_counts_the_worst_losses` tests both.

**Still open.** An office takes the anchor's word to outlast any loss of operators. It could count by the relays that say that they hear the anchor, but it asks only a few of them often enough.
`margin_ignores_anchors_reach` is expected to fail.
