# A late release after a restart ended another worker's lease

**Found by.** An independent tester (a model).

**How it showed.** A worker claimed, a plain office restarted, and a second worker claimed the same mail. The first released as the manual said, and a third was
given what the second held.

**Cause.** [An earlier fix](api-4-late-release.md) named a claim by its `attempts`, which a restart begins again.

**Fix.** Each entry of a claim has `claim`, its lease's random version, and a release gives that in place of `attempts`. A release without it passes over
mail from before the last start, as it does mail whose lease has lapsed.

**Test.** `crates/node/tests/api/workers.rs`, `a_worker_from_before_a_restart...`.

**Cost.** A worker that gives no id cannot release mail from before the last start, which then waits out its lease.
