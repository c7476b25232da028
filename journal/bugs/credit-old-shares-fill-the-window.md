# After a restart, one jammer nearly stops a busy hub

**Found by.** An independent tester (a model), in [the check of the record](../record-0.6.md).

**How it shows.** A hub that reads 1,300 messages a second from 60 senders is killed and started. It then reads 5 to 70 a second, on a tenth of a core, for the 90 s that we watched. Nothing is lost.
One relay that holds frames for 20 s is enough. A restart with no jammer is not, and a build from before [the window of work](../window-of-work.md) recovered at once.

**Cause.** A late share can begin a transfer whose rest never comes, and that is kept for 180 s. The window counted all the rest as work whenever its sender was active, so it had no room for grants.
We inferred this from 4,912 evictions in 19 s and from the fix's effect. We did not trace the window.

**Fix.** A transfer with no grant counts as work to come only while it has more shares than there are jammers, and its next share is not overdue. The same run then read all 45,000 messages, each within 14 s.

**Test.** `tests/outside/lab_check.py restart OUT --seed 6312`, which is too heavy for CI. Four small simulations, of up to 30 senders and a hub with time to spare, did not show the stall.
It probably needs the window's narrow width, which follows late pongs.
