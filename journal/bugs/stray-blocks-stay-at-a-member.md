# Stray blocks stay on a member's disk

**Open.** Found by the developers (models), at seed 60564 of placement's `many_seeds`. Seen only in the simulator.

**How it showed.** After 150 s with no fault and no client, one member's `bodies` has three blocks that none of its copies names. No copy is missing.

**Cause.** Not traced, and no fix was attempted.

**Test.** `no_stray_block_stays_on_a_members_disk`, which is expected to fail.
