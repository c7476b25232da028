# Lost history fails the audits of all earlier periods

**Open.** Found by an independent tester (a model), after 0.7.0.

**Promise.** "Only its history is lost, so an audit of its period fails" (docs/store.md).

**How it shows.** History of one day is lost. The export of the day before, which lacks nothing, fails too.

**Cause.** An `AuditGap` has an end and no start, and `less_gap` (src/inspect/audit/format.rs) moves `whole_from` past it.

**Fix to try.** Bound a gap's start by the acceptance of the last sound message before it, or say that earlier periods fail too.

**Test.** `audits/later_loss_fails_an_earlier_audit.py`
