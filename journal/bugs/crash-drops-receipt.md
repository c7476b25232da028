# After a recipient's crash, collected mail reads held for another round of shifts

Found by an independent tester (a model) in 0.7.0. By its code, 0.6.0 has it too.

**Promise.** "Mail arrives in the recipient's next shift, and its sender hears of that in its own next" (docs/mailboxes.md).

**How it shows.** A recipient collects a held note, and is killed 5 s later while it fetches a report. It starts again, finishes and stops cleanly. In the sender's next shift the note still reads `held`.

**Cause.** While an office fetches, its receipt waits up to 60 s in `Opener::next_receipt`, which is only in memory. A start tells nothing unasked.

**Fix.** After a crash, an office with a mailbox leaves a receipt for each queue that has had mail within 30 days of its latest, or has only skipped. That needs no stored state.

**Cost.** Each crash costs a receipt of about 32 KB for each recent sender, and among members so does each move of a shard until the next start. Mail that was offered directly and then cancelled still waits a round, since this receipt vouches for no earlier run. The crash of one member of several is not covered: the simulator's `a_receipt_outlives_the_crash_of_one_member` is expected to fail.

**Test.** `mailboxes/crash_drops_receipt.py`
