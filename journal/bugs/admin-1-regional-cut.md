# A cut through the operators left a quorum on both sides

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** Each operator had half its relays in a region that was cut off. 70 s after "Published", an office there sent to a seized key, under
the rules from before a merger.

**Cause.** We assumed that cuts run between operators, so any two relays cast all of an operator's votes. Relays have sites, and a region's cut is an
ordinary one.

**Fix.** An operator's relays already keep links to each other. Each now counts those that answer, and its pongs say how many of the operator's votes
that gives its side. The votes change hands around the middle, one for each relay, and `n` votes need the word of `n` relays. So the two sides never
hold more than the operator has, and a jammer adds or takes at most one, whether it lies or answers both sides.

**Test.** `no_split_has_a_quorum_on_both_sides_and_no_outage_that_leaves_a_plan_has_none`, which now cuts anywhere; the simulator's
`the_smaller_side_of_a_cut_through_every_operator_keys_nothing_and_publishes_nothing` and `the_larger_side_of_a_cut_through_every_operator_goes_on`;
`tests/bugs/quorums/regional_cut_has_two_quorums.py`, which fails on 5cc2cd1b. The script now cuts off a third: with halves neither side publishes, so
it could show nothing.

**Cost.** An operator that has lost over half of its relays counts as out. If half of all relays are gone, all mail waits until they are back,
replaced or removed, though a safe plan may be left: nothing tells that from the smaller side of a cut. Three simulator tests killed that many relays
to get narrow plans, and now hide them from the offices. A relay pings one of its own operator's in each round, and all of them when any ping is
missed.

**Tried, and wrong guesses.** We first planned votes that belong to five fixed relays of each operator. Those would each carry 550 more links, every
publishing office would have to reach them, and churn would take votes away. A plain majority of each operator fails on small ones: two silent jammers
of four relays take all its votes, and one that answers both sides doubles them. The ramp has neither fault. We also changed what `is_met_by` is
given, and missed that the command passed it counts: it said "Not published" until the script showed that. And a relay that pinged a link before its
handshake never pinged it again, which had not mattered while such links cast votes anyway.

**What is left.** The smaller side can still be [rebuilt](admin-10-removal-makes-a-second-quorum.md). Relays of 0.4 give no count, and are taken to
have all their votes. Once a cut has healed, the relays of its smaller side count as a quorum for [a retired key's
update](admin-14-retired-key-signs-after-the-rotation.md) that only they hold.
