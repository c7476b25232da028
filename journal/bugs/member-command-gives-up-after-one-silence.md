# A `member` command gave up after 2 s of silence

**Found by.** An independent tester (a model), in [a recorded run](../record-0.6.md) whose members were starved for 8 s.

**How it showed.** `member remove` said that no member answers, in the middle of a removal, though it allows a leader 15 s.

**Cause.** `Operator::ask_leader` passed on the error of any one survey.

**Fix.** A silent survey is tried again until the 15 s are over.

**Test.** `a_removal_outlasts_a_moment_in_which_no_member_answers`.

**Cost.** `add`, `zone` and `tolerate` take 15 s to say that the whole office is off. The first look of `remove` and `replace` still fails at once, before anything has changed.
