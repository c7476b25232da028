# A stolen office can stop a mailbox's notes

Found by an independent tester (a model) in 0.7.0, by reading the code. 8a6ee063 made it. It was shown with a scripted thief, and not on real processes.

**Promise.** "Mail arrives in the recipient's next shift" (docs/mailboxes.md).

**How it shows.** A thief leaves a parcel of mail in the stream of notes, and then its tombstone. No note leaves for that recipient any more, and by the code all but urgent mail waits for the notes.

**Cause.** A line waits for a tombstone that has found mail in it. Here that line was the tombstone's own.

**Fix.** A mailbox puts mail into its sender's line, whichever stream it came in.

**Test.** `mail_that_is_left_as_a_note_and_withdrawn_does_not_stop_a_mailbox`
