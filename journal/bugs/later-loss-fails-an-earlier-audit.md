# Lost history fails the audits of all earlier periods

Found by an independent tester (a model), after 0.7.0.

**Promise.** "Only its history is lost, so an audit of its period fails" (docs/store.md).

**How it shows.** History of one day is lost. The export of the day before, which lacks nothing, fails too.

**Cause.** An `AuditGap` has an end and no start, and `less_gap` (src/inspect/audit/format.rs) moves `whole_from` past it.

**Fix.** Mail is listed in the order of its acceptance. So the export dates each loss by the last sound message before it, and a period that ended earlier passes (`sound_mail_dates_a_later_loss`).
Recipients' word on the lost mail does not fail it either.

**Still open** where no sound message lies between the period and the loss, as when all history goes. The lost rows were the only record of when that mail was accepted: what is left has only the hour at which it settled,
in running time. Mail that left in the period and was collected a day later leaves the same, and must fail the audit. A date for each span in another table would narrow this, and was not built.

**Test.** `audits/later_loss_fails_an_earlier_audit.py`

**Since 0.8.** See [Answers that claim too much](../answers-that-claim-too-much.md).
