# A cancel waits behind a large urgent message

Found by an independent tester (a model) in 0.7.0. By its code, 0.6.0 has it too.

**Promise.** "A cancel has the mailbox erase the message. Keep the sender on for a few seconds after it" (docs/mailboxes.md).

**How it shows.** An urgent message of 7 MiB is crossing a link of 1 Mbit/s when a held report is cancelled. The sender stays on for 20 s. The report is delivered.

**Cause.** Tombstones are urgent, and the transfers of one priority leave in turn.

**Fix.** While a tombstone is among an office's own notes, they are launched first, and their transfers pass the others.

**Cost.** Urgent mail then waits for receipts and rejections too, which are paced. A queue that has had other offices' notes keeps its turn, or one stolen office could hold up a mailbox's urgent mail.

**Test.** `mailboxes/cancel_waits_behind_urgent_mail.py`
