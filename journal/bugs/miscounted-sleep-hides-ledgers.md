# A miscounted sleep hides a ledger from every audit

**Found by.** An independent tester (a model). 0.6 has it too.

**The promise.** An export has the ledger of every message that may have been keyed in its period.

**How it shows.** A report is accepted at 23:00, and is keyed and collected at 01:00, after the first day's export. The sender's hardware clock then adds three hours to a sleep. The second day's export lacks the ledger too, and both pass.

**Cause.** `latest_date` in `admin/audit.rs` adds the present offset to the running time at which the message settled, and takes that for an upper bound. A miscounted sleep lowers the offset, so `keyed_by` moves back to 22:00 of the first day.

**Fix.** `keyed_by` is also no earlier than the date of acceptance plus the age at which the message settled, which its row has already and no later sleep moves.
Keeping the highest offset was the first plan. It needed a new record, and one jump of years would then have failed every audit.

**What is left.** Mail that was accepted with no link, by a slow clock, still has only the first bound.

**Test.** `audits/miscounted_sleep_hides_ledgers.py`.
