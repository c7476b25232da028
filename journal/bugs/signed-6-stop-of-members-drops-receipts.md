# A clean stop of all members dropped receipts

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Held mail was collected, and all three members were stopped together. Its sender read `held` in its next shift.

**Cause.** Only the member that owed the receipt [stayed for it](lead-stop-drops-receipts.md). It then had no majority to store it, and the conversation with the mailbox may have been another's.

**Fix.** At an office with a mailbox, every member stays for the 3 s if a parcel was opened, or mail collected, in the last minute. Each sees those in the log.

**Test.** `tests/bugs/mailboxes/stop_drops_receipt_members.py`.

**Cost.** Such a member's stop takes 3 s more, whether or not a receipt is owed.
