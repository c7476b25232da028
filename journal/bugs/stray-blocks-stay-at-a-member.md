# Stray blocks stayed on a member's disk

**Found by.** The developers (models), at seed 60564 of placement's `many_seeds`. Seen only in the simulator.

**How it showed.** After 150 s with no fault and no client, one member's `bodies` had three blocks that none of its copies named. No copy was missing.

**Cause.** A holder hears of a batch's entries before it hears of the view in that batch. So it forgot that a job had passed just after it entered,
took a late put for that job, and kept it until that writer's next entry.

**Fix.** It notes which jobs have passed also while it does not serve.

**Tests.** `no_stray_block_stays_on_a_members_disk` and `a_late_put_is_refused_though_its_job_passed_in_the_batch_that_let_the_holder_in`.

**Cost.** None.
