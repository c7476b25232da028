# With one member stopped, another's restart stops the office

**Found by** an independent tester (a model).

**How it showed.** Four members stood in two zones, and one was stopped. Another was restarted. The two that nobody had touched then waited for the stopped one.

**Cause.** The second stop ended the incarnation, so both others started again at once. Each was the other's sponsor, and neither had caught up. The later one to leave also erased its testament, since it heard no majority.

**Fix.** A member that starts again within its program carries on as if it had been paused. A testament keeps its sponsors while no majority is heard. See [the decision](../old-disks.md).

**Test.** `members/restart_with_one_stopped_stops_two_zones.py`. It also took a `redelivered` mark for a fault, though an office marks all that is in its inbox at a start. It now allows the mark on just what the office had received before that stop.
