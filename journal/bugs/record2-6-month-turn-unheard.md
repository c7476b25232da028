# Mail stays `recipient_budget_spent` after the month's turn

**Found by.** An independent tester (a model), on real processes.

**How it shows.** A recipient's monthly budget is spent, and mail waits at its sender. The recipient is off at the month's turn, or has been restarted and has never
had mail from that sender. A minute later the mail still waits, and has not gone to the recipient's mailbox. By the code it lasts up to ten minutes.

**Cause.** By reading: the sender asks ever more rarely, and the recipient keeps only in memory whom it has told of its budget.

**Fix.** None was tried.

**Test.** `tests/bugs/record2/month_turn_unheard.py`, also with `--restart`, is expected to fail.
