# `failures_to_spare` counted a member that refused all new mail

**Found by.** An independent tester (a model), on real processes.

**How it showed.** It read 1. One member died, and every send got 507.

**Cause.** [Our own fix](known-4-spares-give-way.md) has a member refuse new mail if the keys of queued mail would not fit. Its report of a full disk left that out.

**Fix.** The report counts that room too.

**Test.** `tests/bugs/room/spare_counts_member_without_room_for_keys.py`.

**Cost.** Such a member also gives up its conversations. Each member needs room for the keys of the whole queue, though it will hold only a part.
