# Over 1,024 separate cancels strand later held mail

Found by an independent tester (a model) in 0.7.0.

**Promise.** Once a message reads `held`, "its sender may then be switched off", and "Mail arrives in the recipient's next shift" (docs/mailboxes.md).

**How it shows.** Every second one of 2,400 held notes is cancelled. About 175 of the others do not come in the recipient's shift. Before cancels erased held mail, as many cancelled notes came instead.

**Cause.** `write_off_ahead` stores at most 1,024 runs, and drops further tombstones. Their parcels are erased, so the next message has no predecessor, and it and all behind it are refused.

We left the erasing in place: a delay is better than the delivery of cancelled mail.

**Fix.** A cursor stores 65,536 runs ahead, which is every second message of a mailbox's default quota. They no longer count against what it keeps of the past.

**Cost.** The cursor's row grows by about 6 bytes a run, and is written with each delivery.

**Test.** `mailboxes/scattered_cancels_strand_held_mail.py`
