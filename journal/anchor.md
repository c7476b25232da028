# A quorum of settled voters, or the anchor

**Decision.** A relay needs a quorum of every fleet between the last settled one and its roster's. With no quorum, the anchor's own answer confirms it.
[The manual](../docs/internals/relays.md#changing-the-voters) has the rules. This takes up where [fixed votes](fixed-votes.md) left off.

## The problem

Quorums were counted over the roster's relays, and any operator can change those on either side of a split. Two tests showed a seized office reading mail after "Published".
Three others showed all mail stopping in outages that left a safe plan. The two are one problem: the only way out of such an outage was the very rebuilding that leaked.

## Who votes

Only the last row was built. The others fell by reasoning, or by the earlier search.

| design | why not, or what it costs |
| --- | --- |
| Fix the votes in the charter | It closes one added relay and not two, and released charters have no number. Slots cannot stand for relays, since most are empty. |
| The anchor signs each set of voters | With 5% churn an hour, half of the signed voters are gone after 14 hours. Losing headquarters for a day would then stop the network, which no server's loss may do. A network with no anchor would keep the leak. |
| Relays sign, and a quorum of signatures goes in the roster | An operator's votes follow from most of its relays, so that is 300 signatures or more for each change, every two minutes, at 3,000 offices. |
| Raft's joint quorums, kept by each relay | There is no leader to order the changes. Relays that see them in different steps enter different pairs, and each rule that made that safe let them scatter until no pair had a quorum. |
| **A quorum of every fleet in between** | One step, no signature, one small file. An old file only asks for more. |

The last works because rosters only grow, and a quorum must show *exactly* the new lists. Two fleets that are settled from one were both shown by some honest relay, so one contains the other.
Let G be the latest settled fleet that a relay's roster contains. It lies between the relay's memory and its roster, so the relay's quorum is also one of G. If a later fleet is settled,
or a change was published under G, that quorum has an honest relay which holds it, and the relay fetches it. A relay need not know which fleet G is.

"Every fleet in between" is cheap to count. For each operator the worst case is that the side's own new relays came last and all others first. The votes of a full operator depend on the fleet, and not
monotonically, so they are bounded from both ends and each value is tried. In calm churn there is one value. Pongs now give a lead in relays where they gave votes, since a lead holds under any number of votes.

Three things were easy to miss:

- A slot that was empty, filled and replaced looks like one that was only filled. The gaps in an operator's versions count those unseen holders.
- A new relay remembers nothing. It counts as a voter only if its whole operator is with it and never replaced a relay, and it takes the word of seven that have settled.
- At a founding or an upgrade *all* relays remember nothing, and so they do on a side that is built wholly afresh. A relay therefore founds nothing if it has met seven that remember,
  started with a roster in which an anchor acts, or was made for a slot that had been filled before. What is left is a quorum of new relays in new slots, made from rosters that show no anchor, that reach fewer than seven older ones. Their disks and links are those of a founding.
  [The first voters](first-voters.md) has since replaced this rule.

## The price

A quorum that dies for good cannot be told from one that is cut off. Before, replacing its relays brought mail back. Now the anchor carries the mail, and only the delegate's
`attest-stopped` brings the quorum back. The explorer's fleets are small, and its churn takes up to five relays at once: 10 of its first 300 seeds lost their quorum in this way.
Its delegate now attests, but only when no relay's memory gives a quorum even with every present relay up. In every other seed they must settle alone.

The same holds for a planned removal of three operators in five at once, though they still run: their links close before they can vote.

## The anchor

A referee's rules were kept, with three changes of means.

| rule | built as |
| --- | --- |
| "Published" waits for every anchor that has not acknowledged its retirement | The anchor claims the duty in its profile, and drops the claim. Without the claim, `succeed` of a seized headquarters would wait for a successor that cannot have started yet. Revoking its key is the person's word. |
| It vouches only after a read of a majority of members that began after the ping | Members read each other's rosters every second anyway. A member vouches for 4 s from the start of such a read, and its word lasts 30 s and not 60. The bound is tighter, and a ping waits for nothing. |
| It shows only what a majority has committed | The roster is not in the log. A member shows an edition once every serving member, and a majority, has shown it. |

Relays ask it only when they doubt their quorum. A doubt gives 8 s of grace, which is time enough, and an idle headquarters pays nothing. Asking every 15 s would have cost it about 8 KB/s with 600 links.
The price is that a silent cut of the anchor shows in the margin only when TCP gives up.

## Wrong guesses

- An office stopped as soon as seven relays said that they were unconfirmed. With an anchor on two relays in five, that paused it within 85 s. Waiting only if some relay had vouched since did not help, since
  the seven come first in about one round of 30. It now waits 4 s, and asks first those that vouched last.
- "Published" first took the word of seven relays that the anchor held the change. Seven that were cut off could then speak for an anchor that had since gone on duty from an older disk.
  It now takes a quorum's, which shares a relay with the quorum that any later start needs. This was found by reasoning, and no test draws it.
- Meeting seven that remember was thought enough to keep replacements from founding. On a machine with a load of 270, a side with 18 new relays and 12 old ones still leaked in one run of ten,
  two seconds after its founding. The old ones had probably yet to settle: with their files removed it leaked at the first try. A successor's folder now says that it is one, and until it has
  settled it neither founds nor votes. That rests on no timing.
- The shift in timing made seed 1748 of the explorer miss its bound (12.0 s for 9.2). One cause had nothing to do with quorums: a first window's shares were timed from a grant of 25 s before,
  so the sender was held to 8 kbit/s. With that mended a later message took 9.3 s, under a downlink estimated at half its rate or less. The seed passes since other changes to the links, and the estimate was not looked into.
- An outage in a network's first second found the anchor not yet on duty. `up` and the lab now wait for that.

## Tests

| test | what it draws | planted, and caught |
| --- | --- | --- |
| `crates/roster/src/tests/electorate.rs` | Eight splits in a row, by operator, by age or at random. Each side adds, replaces, vacates, removes operators and changes the policy. Jammers are on both sides, only some relays get to settle, and disks go back. | `NewVotersCountAtOnce` |
| `crates/lab/tests/sim/anchor.rs` | The real protocol through three splits, with restarts, replacements across the split, the anchor on either side, and a revocation. | that, `PublishedWithoutAnchor`, and in a test of its own `AnchorTrustsItsDisk` |
| `tests/bugs/anchor` | Real processes: a replaced side, an anchor of three members that all restart in turn, and the duty changing hands. | |

`SEEDS=N` runs more of the first two. The first has passed 3,000.

In the simulator, with 30 offices, 144 relays and jammers, one seed each (771 to 773), together with rescues and the quicker judgement of lanes:

| outage | read | longest stall of a small message | of any |
| --- | --- | --- | --- |
| six operators killed | 2,318 of 2,318 | 2.8 s | 7.3 s |
| six operators cut | 2,349 of 2,349 | 2.1 s | 3.9 s |
| half of all relays | 2,366 of 2,366 | 3.5 s | 3.5 s |
