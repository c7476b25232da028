# Our fix for small networks let one added relay make a second quorum

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** Four operators had 11 relays each, and eight had 17 between them. In a cut between the two groups, a small operator added a relay.
Both sides were then confirmed, and a seized office read new mail.

**Cause.** To end [a wait](votes-11-minority-outage-stops-mail.md), we gave each relay a vote in networks of up to 61. So the far side counted relays,
and the near side, with 62, counted operators.

**Fix.** That fix is undone, since it traded a delay for a leak.

**Test.** `the_62nd_relay_gives_the_smaller_side_of_a_split_no_quorum`. The tester's script showed the bug on the code with that fix.

**Cost.** The wait is back.

**Tried, and wrong guesses.** We had checked the jump at 62 only for operators of equal size, where the two kinds of quorum overlap.

**What is left.** The same mistake is in the older rule, which works the votes out from the fleet. A random search of uneven fleets found 9 splits
with two quorums and a safe plan, around 9,504 single relays that change the votes. In one, two operators have 55 and 36 relays and seven have at most
four, and a small one's fourth relay takes the most votes from 36 to 4. `one_more_relay_in_an_uneven_fleet_makes_no_second_quorum` shows it.
 The votes of 12 operators of 50 do not change until most of their slots are vacant.

Going by the charter's slots would end it, since only the root changes those. But a network with 12 operators of which four have relays would then
have two votes for each, and stop with any one of them. The votes belong in the charter, which takes a format that 0.4 cannot read.

**Second fix.** The jump came from the fallback. Where no number of votes outlasts the largest operator's outage and the jammers, the rule took the
second largest operator's size. But between the third largest size and the second, more votes gain nothing against the outage of either of the two, so
one small relay could move the answer across that whole range. The rule now allows there only for the third largest's outage, and the number moves by
a step or two. Fleets that had a number keep it. The test above was expected to fail, and passes now. It costs
[a wait in fleets of two large operators](third-3-half-of-one-of-two-stops-mail.md).

We searched 40,000 random fleets, each with one added relay, and took the worst split of each exactly. Before, 130 of the 2,288 changes of the votes
left two quorums with no jammer. Now none of 2,357 does with fewer than four jammers on both sides.

**What is left now.** With four to six such jammers, most of those changes still can:
`one_more_relay_and_jammers_on_both_sides_make_no_second_quorum`, expected to fail. A margin for that would only move the bug to the second added
relay. Votes that the charter fixes would end it for one relay, [at a price](../fixed-votes.md).
