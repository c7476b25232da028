# An office that was cut off with two merged operators gave their owner a whole message

**Found by.** An independent tester (a model), on real processes.

**How it showed.** 70 s after the merger was published, the office still called its rules confirmed. One owner carried 68 shares where `z` was 60.
This is K25.

**Cause.** Any seven relays of one other operator confirmed a relay, so two operators renewed each other without end.

**Fix.** Operators have votes (`crates/roster/src/voting/quorum.rs`). A relay is confirmed, and a change is "Published", only by a quorum, and two quorums
share an honest relay. A relay that loses a witness asks all again, and an office that hears a doubt asks its relays again.

**Test.** `no_split_has_a_quorum_on_both_sides_and_no_outage_that_leaves_a_plan_has_none`; the simulator's
`the_side_of_a_split_that_may_lack_a_published_change_keys_nothing_and_publishes_nothing` and
`six_silent_relays_and_an_operators_outage_leave_the_rules_confirmed_throughout`; `tests/bugs/quorums/k25_cut_off_with_two_operators.py`.

**Cost.** With more than four of twelve operators out, all mail waits. Each relay keeps 22 or more links to other operators. An office that reaches
few operators never says "Published". The node's tests run five networks at once and not ten, for their open files.

**Tried, and wrong guesses.** We began by counting owners. But a merger then changes who votes on that very merger, and quorums under the old and the
new charter need not meet. Votes go by operator. The first version dropped a doubt that came within the rate limit, so the smaller side went on for
the whole 60 s of a word's life.

**What is left.** The smaller side needs 15 to 30 s to notice, in the simulator: see [K26](known-26-rules-take-seconds.md). Quorums need not meet
across [a change of who votes](admin-10-removal-makes-a-second-quorum.md). [A regional cut](admin-1-regional-cut.md) needed a fix of its own.
