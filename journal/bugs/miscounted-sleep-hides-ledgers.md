# A miscounted sleep hides a ledger from every audit

**Found by.** An independent tester (a model). It is open, and 0.6 has it too.

**The promise.** An export has the ledger of every message that may have been keyed in its period.

**How it shows.** A report is accepted at 23:00, and is keyed and collected at 01:00, after the first day's export. The sender's hardware clock then adds three hours to a sleep. The second day's export lacks the ledger too, and both pass.

**Cause.** `latest_date` in `admin/audit.rs` adds the present offset to the running time at which the message settled, and takes that for an upper bound. A miscounted sleep lowers the offset, so `keyed_by` moves back to 22:00 of the first day.

**A fix to try.** Store the network time at which a message settles, or bound it by the highest offset since.

**Test.** `audits/miscounted_sleep_hides_ledgers.py`.
