# One read error made a member strike off and erase the last good copy

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** One machine was lost and replaced. One `pread` at the other holder gave EIO, once, and the message was lost.

**Cause.** An I/O error counted as damage if the blob listed more than one copy. That count included removed, dead and wiped members, and a
repair reads exactly such blobs.

**Fix.** A read that fails is tried again. An error is then its own finding, `Report::Unreadable`: the member's copies stop counting, and it
gives the copy up only after it has itself just read a sound one from another holder. Two holders may do that at the same moment, so the
catalog refuses to strike the last copy on such a report. If no sound copy can be had, the verifying pass waits at that blob, and
`failures_to_spare` stays 0. A repair passes over it and copies the rest, where it used to drop the whole step.

**Test.** `an_unreadable_copy_stops_counting_and_is_given_up_only_for_a_sound_one` and
`two_holders_that_cannot_read_a_blob_at_the_same_moment_keep_one_copy` in `crates/placement/src/scrub/tests.rs`, and
`tests/bugs/damage/passing_read_error_erases_last_copy.py`.

**Cost.** A message whose only copy lies under a lasting error waits until its deadline or a cancel, and reads as 503 meanwhile: no read can
tell a lasting error from a passing one.

**Tried or weighed.** Counting only verified holders would still trust a copy that was last read ten minutes ago.
