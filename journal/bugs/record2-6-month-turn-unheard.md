# Mail stays `recipient_budget_spent` after the month's turn

**Found by.** An independent tester (a model), on real processes.

**How it shows.** A recipient's monthly budget is spent, and mail waits at its sender. The recipient is off at the month's turn, or has been restarted and has never
had mail from that sender. A minute later the mail still waits, and has not gone to the recipient's mailbox. By the code it lasts up to ten minutes.

**Cause.** By reading: the sender asks ever more rarely, and the recipient keeps only in memory whom it has told of its budget.

**Fix.** A recipient that tells a peer of its budget stores a contact for it, so its next start greets that peer. And while mail waits for the budget of an office with a mailbox,
its sender asks two relays every 20 s whether that office is still linked. Once more than the jammers say no, it asks the office, and so hands the mail to the mailbox.

**Test.** The simulator's `budget::a_restarted_recipient_calls_a_sender_that_it_has_only_told_of_its_budget` and `mail_that_waits_for_a_budget_goes_to_the_mailbox_soon_after_its_recipient_leaves`.
They replace the tester's script, which took three minutes, and which passed with the fix.

**Cost.** One write at the recipient, and about 15 bytes a second at the sender.

**Rejected.** Asking the recipient more often spends the reserve that is kept for its urgent mail. So would asking it on one relay's word, which a jammer can give at will.
