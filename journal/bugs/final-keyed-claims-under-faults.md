# A keyed claim's repeat can miss its lease while members are killed or paused

**Found by.** An independent tester (a model), in the last check of a record.

**How it showed.** Workers hung up on claims and repeated them, at three members. Just after a pause, two repeats got other mail than their first
answers. One channel then waited out a lease of 900 s, and the checker saw one overlap of two workers, which may be its own dating. The tester's
script showed a differing repeat or a waiting channel in three more runs of four, and not in one without faults. No mail was lost.

**Cause.** Not traced. By reading, two repeats that start from one lease give it the same next version. The undoing of the one that lost then matches
the other's lease, and takes it back.

**Fix.** None was tried.

**Test.** `tests/bugs/claims/keyed_claims_under_faults.py`, expected to fail at times.

**Tried, and wrong guesses.** We first took it for [the repeat that passes an open try](last3-6-claims-repeat-takes-other-mail.md), and advised closing
the connection. These workers do. One closed try at a member that was already paused did no harm in 24 turns, so it takes a try that is under way, or
two.
