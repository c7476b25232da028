# Cancelling one held message made the recipient discard the good mail behind it

**Found by.** An independent tester (a model), on real processes.

**How it showed.** In a channel that had been quiet for over 8 starts, none of the three messages behind a cancelled one arrived.

**Cause.** Only a queue's first parcel had the whole proof of order.

**Fix.** Every parcel has the whole proof until its queue has delivered.

**Test.** The simulator's `held_mail::held_mail_behind_a_cancelled_message_arrives_though_its_channel_was_long_quiet`.

**Cost.** Up to 1.1 KB more in each such parcel, for an office that has had 128 starts with mail.

**Tried and dropped.** A proof in the tombstone would have to be stored at the recipient, and would not cover a message that the recipient skips as
late.
