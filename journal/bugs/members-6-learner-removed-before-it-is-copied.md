# A running learner was removed before any of its copies had been made

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** Four members, slow followers, and `member remove` of the learner. It exited 0 at once, `failures_to_spare` stayed 1, and
one lost disk then took 147 of 150 messages.

**Cause.** The leader joined two facts of different ages: who is leaving, as of the last entry that it had applied, and who is still needed,
as of the last that a majority had matched. In between, a member was leaving and not yet needed.

**Fix.** `Holdings` carries the number of the view that it is true of. Until that is the applied one, no member goes and no failure is
spared.

**Test.** `holdings_of_an_earlier_view_let_no_member_go_and_spare_no_failure` in `crates/group/src/sim/removals.rs`, and
`tests/bugs/members/learner_removed_before_it_is_copied.py`.

**Cost.** `failures_to_spare` can read 0 for one tick, 0.2 s, after any change of view.
