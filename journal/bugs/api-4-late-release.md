# A late release ended another worker's lease

**Found by.** An independent tester (a model) read it in 0.4.0, and a second showed it.

**How it showed.** A worker's lease lapsed, and a second worker claimed the message for an hour. The first then released it, and a third
worker got it.

**Cause.** A release named only messages, and ended whichever lease held them.

**Fix.** A scoped token ends only its own leases. Workers that share a token are told apart by `attempts`: a message whose lease has lapsed
before is released only with the count that its claim gave.

**Test.** `crates/node/tests/api/workers.rs`, `a_worker_whose_lease_has_lapsed...`; `tests/bugs/claims/late_release_ends_anothers_lease.py`.

**Cost.** A worker that gives no `attempts` cannot release a message whose lease has lapsed before. That message waits for the end of its
lease.

**Since then.** The count was a poor name for a claim, and [an id](edges-2-late-release-after-a-restart.md) has taken its place.
