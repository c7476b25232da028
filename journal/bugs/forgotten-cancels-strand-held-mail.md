# A recipient forgets stored cancels, and drops the held mail behind them

Found by an independent tester (a model) in 0.7.0. The mail has been stranded since ad284d78, which erases the cancelled parcels.

**Promise.** Once a message reads `held`, "its sender may then be switched off", and "Mail arrives in the recipient's next shift" (docs/mailboxes.md).

**How it shows.** Three notes are held on each of 90 channels, and each middle one is cancelled. 26 of the last notes do not come in the recipient's shift, and the mailbox no longer has them.

**Cause.** With over 64 cursors, the first delivery runs `forget_settled`. A cursor that has only write-offs has passed nothing, so it counts as settled and goes first. Only the 64 tombstones in memory still act. The other channels' last notes lack their predecessors, and are refused.

**Fix.** A sealed header has no cursor forgotten that has a write-off ahead. An offer still does, since it lists all that is owed.

**Test.** `mailboxes/forgotten_cancels_strand_held_mail.py`
