# A restored sender read a forgotten rejection as `collected`

**Found by.** An independent tester (a model).

**How it showed.** A sender went back 25 days, to when a form read `delivered`. The two offices were never on together.

**Cause.** Delivered mail whose cursor has been forgotten counts as collected, unless the sender doubts it. That doubt needed the recipient's disk to have gone back too.

**Fix.** It never counts so if the sender's own store may have lost a run since. It reads `delivered`, `unconfirmed`.

**Tests.** `mailboxes/rejected_reads_collected_by_mailbox.py`.
