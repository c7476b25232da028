# Our fix for small networks let one added relay make a second quorum

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** Four operators had 11 relays each, and eight had 17 between them. In a cut between the two groups, a small operator added a relay.
Both sides were then confirmed, and a seized office read new mail.

**Cause.** To end [a wait](votes-11-minority-outage-stops-mail.md), we gave each relay a vote in networks of up to 61. So the far side counted relays,
and the near side, with 62, counted operators.

**Fix.** That fix is undone, since it traded a delay for a leak.

**Test.** `one_more_relay_gives_the_smaller_side_of_a_split_no_quorum_of_its_own`. The tester's script showed the bug on the code with that fix.

**Cost.** The wait is back.

**Tried, and wrong guesses.** We had checked the jump at 62 only for operators of equal size, where the two kinds of quorum overlap.

**What is left.** By reading, the votes for each operator also change with the fleet, by one at a time. Nobody has searched for uneven fleets in which
that leaves two quorums.
