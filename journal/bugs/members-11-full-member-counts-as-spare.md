# `failures_to_spare` counted a member whose disk was full

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** One of three members was `disk_full`, and the figure stayed 1. Another was killed, and every send got 507.

**Cause.** The figure's count of members that can hold new mail left out those that do not serve or are leaving, but not the full ones.

**Fix.** It leaves them out.

**Test.** `a_member_that_can_take_no_mail_is_no_spare` in `crates/group/src/sim/removals.rs`, and
`tests/bugs/room/full_member_counts_as_spare.py`.

**Cost.** None.
