# After a recipient's crash, collected mail reads held for another round of shifts

**Open.** Found by an independent tester (a model) in 0.7.0. By its code, 0.6.0 has it too.

**Promise.** "Mail arrives in the recipient's next shift, and its sender hears of that in its own next" (docs/mailboxes.md).

**How it shows.** A recipient collects a held note, and is killed 5 s later while it fetches a report. It starts again, finishes and stops cleanly. In the sender's next shift the note still reads `held`.

**Cause.** While an office fetches, its receipt waits up to 60 s in `Opener::next_receipt`, which is only in memory. A start tells nothing unasked.

**Fix to try.** After a crash, leave a receipt for the queues that the last run changed by mailbox.

**Test.** `mailboxes/crash_drops_receipt.py`
