# A removal that ended just after two disks failed took the last copy

**Found by.** The developers (models), at seed 39833 of placement's `many_seeds`. Seen only in the simulator.

**How it showed.** A body has three good copies, one at a member that is leaving. The other two disks fail at once, one of them silently. The removal ends 0.3 s later, and the body is lost.

**Cause.** The office had just come to want two copies and not three. It let the member go on the word of two that were read while it could still spare two.

**Fix.** Whenever fewer copies are wanted, they count only once they have been read again. Before, that held only for the step from two to one.
It is left out while a leaver is away, since that one is a loss already, and replacing a dead member must not wait for every disk to be read.

**Test.** `a_removal_that_ends_just_after_two_disks_fail_loses_no_blob`, which meets the same faults as before.

**Cost.** After `tolerate 1`, or a removal that lowers the tolerance, `failures_to_spare` is 0 and nobody is removed until the members have read their copies.

**Left.** A member that was already reading its copies does not begin again.
