# `failures_to_spare` counted a member whose writes fail

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** Syncs of one member's `bodies` gave EIO. `member list` said that one more could fail, and no `doctor` found anything.
After that failure every send got 503.

**Cause.** The holder refused each put and logged a line, and told nobody else. The half with a full disk is [another
page's](members-11-full-member-counts-as-spare.md).

**Fix.** A failed write or sync makes the member report itself full, which the figure, the writers and `doctor` already heed. Writers then
ask it last, so no put might ever show that the disk is well again. It therefore writes and syncs one free block each second until that
works.

**Test.** `tests/bugs/members/spare_counts_member_that_takes_no_mail.py`, with and without `--eio`.

**Cost.** `disk_full` now also means a disk that fails writes, and `doctor` says so.

**Tried or weighed.** Taking such a member out of the view would also take away its vote's worth and its share of the reading, for a fault
that touches neither.
