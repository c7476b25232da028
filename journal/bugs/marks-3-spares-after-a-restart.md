# Spares are erased against the setting of a member that is off

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** Another member restarted meanwhile, and its full outbox took 12 MiB more.

**Cause.** What members have heard of each other's settings is only in memory, and one that was never heard counts as agreeing.

**Fix.** None yet. The tester's guess: an unheard member of the view counts as refusing.

**Test.** `tests/bugs/marks/spares_after_restart.py`, expected to fail.
