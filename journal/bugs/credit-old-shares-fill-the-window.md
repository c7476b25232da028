# After a restart, one jammer nearly stops a busy hub

**Found by.** An independent tester (a model), in [the check of the record](../record-0.6.md).

**How it shows.** A hub that reads 1,300 messages a second from 60 senders is killed and started. It then reads 5 to 70 a second, on a tenth of a core, for the 90 s that we watched. Nothing is lost.
One relay that holds frames for 20 s is enough. A restart with no jammer is not, and a build from before [the window of work](../window-of-work.md) recovered at once.

**Cause.** A late share can begin a transfer whose rest never comes, and that is kept for 180 s. The window counted all the rest as work whenever its sender was active, so it had no room for grants.
We inferred this from 4,912 evictions in 19 s and from the fix's effect. We did not trace the window.

**Fix.** A transfer with no grant counts as work to come only while it has more shares than there are jammers, and its next share is not overdue. The same run then read all 45,000 messages, each within 14 s.

**Test.** `shares_that_a_jammer_held_over_a_restart_do_not_stop_grants`, in `crates/protocol/tests/hostile/jammer.rs`, takes a second. One relay hands a restarted office 50 old shares a second, sealed under 20 senders' keys.
Another sender's 5 MiB must then arrive within 5 virtual seconds. The test fails with the fix reverted, and with either of its two conditions left out. It uses default settings and prompt pongs.

`tests/outside/lab_check.py restart OUT --seed 6312` shows the stall with real processes, but is too heavy for CI. Four small simulations, of up to 30 senders, did not show it. Our guess that it needs late pongs was wrong.

**What remains.** By the code, such transfers still count as bytes to come on the downlink, which can close first windows. Mail then waits for a grant. We did not measure that cost.
