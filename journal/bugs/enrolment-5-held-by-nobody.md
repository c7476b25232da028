# Mail read `held` while no mailbox had it

**Found by.** An independent tester (a model), on real processes.

**How it showed.** After its recipient was revoked and succeeded, the mailbox handed the parcel to a key that could not open it. The sender read
`held` throughout.

**Cause.** Copies were recalled only when a new route was taken, and there was none.

**Fix.** A sender recalls held mail as soon as the roster no longer gives the recipient's store, or its mailbox's, that the round was made for.

**Test.** The simulator's `held_mail::mail_is_held_no_longer_once_its_recipient_or_mailbox_is_revoked`.

**Cost.** None.
