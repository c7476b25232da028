# A cancel at a sender with a full disk does not stop held mail

**Open.** Found by an independent tester (a model) in 0.7.0. 0.6.0 has it too.

**Promise.** "A cancel has the mailbox erase the message. Keep the sender on for a few seconds after it" (docs/mailboxes.md).

**How it shows.** The sender has 10 MiB free. The cancel gives 200, and the sender stays on for 10 s. The report is delivered.

**Cause.** A tombstone is a parcel, so `can_deposit` and its key need the room of queued mail, which ends at 32 MiB free. Nothing shows that the cancel has not left.

**Fix to try.** Let tombstones and their keys use a little of the database's reserve.

**Test.** `mailboxes/full_sender_keeps_its_cancel.py`
