# By mailbox, rejected mail still read `held` after its sender's next shift

**Found by.** An independent tester (a model).

**How it showed.** 160 of 200 notes did, each rejected with a text of its own.

**Cause.** Texts spread one stream over several receipts, in the order of the starts' random ids. The sender drops news of a queue while an earlier one is pending.

**Fix.** Receipts tell a stream's queues in the order of their delivery. Texts follow in parcels of their own.

**Tests.** `mailboxes/rejections_by_mailbox_stay_held.py`, and the sweep `sim/full_tables.rs`.
