# A removal that ends just after two disks fail takes the last copy

**Open.** Found by the developers (models), at seed 39833 of placement's `many_seeds`. Seen only in the simulator.

**How it showed.** A body has three good copies, one at a member that is leaving. The other two disks fail at once, one of them silently. The removal ends 0.3 s later, and the body is lost.

**Cause.** The removal counts copies whose loss nobody has noticed yet. No fix was attempted.

**Test.** `a_removal_that_ends_just_after_two_disks_fail_loses_no_blob`, which is expected to fail.
