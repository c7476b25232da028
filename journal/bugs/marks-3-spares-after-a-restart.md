# Spares are erased against the setting of a member that is off

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** Another member restarted meanwhile, and its full outbox took 12 MiB more.

**Cause.** What members have heard of each other's settings is only in memory, and one that was never heard counts as agreeing.

**Fix.** As the tester guessed: a member that has not been heard counts as refusing.

**Test.** `tests/bugs/room/spares_after_restart.py` failed on the code before.

**Cost.** Where all have `spares_give_way`, a member that starts while another is off, or has never started, answers 507 for a full outbox until that one answers or is removed.

**Not covered.** An unheard member's limits on the outbox are unknown too, and do not hold at the one that restarted. That erases nothing.
