# Cancelled mail arrived after many cancels, or a restart in mid-fetch

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Of 100 cancelled messages at a mailbox, those past the 64th were delivered. So was a single one, if its recipient restarted between
the tombstone and the message.

**Cause.** A tombstone overtakes the mail before it, and waited for that mail in a list of 64, in memory. The mailbox had erased it by then.

**Fix.** Its positions are written into the cursor's skipped ranges, ahead of the cursor, before its parcel is taken. A sealed message at such a
position is skipped. The stored row keeps its layout.

**Test.** `tests/bugs/mailboxes/restart_forgets_cancel_of_held_mail.py`, and the simulator's
`held_mail::more_tombstones_than_wait_in_memory_all_stop_their_mail`.

**Cost.** One write for such a tombstone. A queue stores 1,024 separate runs of them. Mail past that may arrive, and then reads `delivered`.
