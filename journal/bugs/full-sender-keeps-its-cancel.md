# A cancel at a sender with a full disk does not stop held mail

Found by an independent tester (a model) in 0.7.0. 0.6.0 has it too.

**Promise.** "A cancel has the mailbox erase the message. Keep the sender on for a few seconds after it" (docs/mailboxes.md).

**How it shows.** The sender has 10 MiB free. The cancel gives 200, and the sender stays on for 10 s. The report is delivered.

**Cause.** A tombstone is a parcel, so `can_deposit` and its key need the room of queued mail, which ends at 32 MiB free. Nothing shows that the cancel has not left.

**Fix.** Tombstones are sealed apart from inquiries. They and their keys may take the disk down to 1 MiB, which is half of what the database's ballast gives back. A refused inquiry or receipt no longer has them sent again.

**Cost.** They can take a few MiB of the database's room for each mailbox, since no more are stored while 16 notes wait for it. A cancel still waits if the disk has no room for its batch of up to 64, or if too few members have room for a copy.

**Test.** `mailboxes/full_sender_keeps_its_cancel.py`
