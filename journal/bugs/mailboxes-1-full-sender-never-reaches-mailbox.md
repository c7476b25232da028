# A full sender handed nothing to the mailbox, and blamed it

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A sender that had accepted mail until its disk refused more read `mailbox_full` for all of it, with the mailbox empty.

**Cause.** Parcels were held to the bar for new messages, and the store reported that as the mailbox's refusal. Tombstones were dropped at the same
bar.

**Fix.** Parcels may use the room that keys may, less what their own keys will need, or they would wedge the disk themselves. A refusal is a change of
its own, with a pause of a second and the reason `disk_full`. Refused tombstones are made again. On a short disk no mail is keyed for a peer that has
yet to answer, since that key would take the parcel's room.

**Test.** The simulator's `room::a_sender_that_takes_no_new_mail_still_hands_its_own_to_a_mailbox`, and
`tests/bugs/mailboxes/full_sender_never_reaches_mailbox.py`.

**Cost.** Under 128 MiB free, first mail to a quiet peer waits one round trip more.
