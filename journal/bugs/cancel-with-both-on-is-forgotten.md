# A cancel does not stop held mail, if both offices are on when it is made

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Keep the sender on for a few seconds after a cancel" (docs/mailboxes.md). "A tombstone arrives before the mail that it withdraws" (docs/mailbox-protocol.md).

**Trigger.** Plain use. A file and then a note are held, on one channel. The recipient comes on and fetches the file at 10 Mbit/s. The sender is on too. It cancels the note, stays for 10 s, and goes off. The recipient's shift ends before the file is whole.

**How it shows.** The recipient gets the cancelled note in its next shift. 3 of 3 runs. If the recipient is off at the cancel, the note never arrives: 2 of 2.

**Cause.** `Depositor::step` (crates/protocol/src/mailbox/depositor.rs) seals tombstones only while the recipient is away. A recipient that is on gets only an offer. `Cursors::next_offered` (order/cursors/release.rs) stores a skip only at the head of the queue, and the offer is lost at the stop.

**Fix.** `Depositor::bury` seals a tombstone for any withdrawn message that has a sealed copy, whether or not its recipient answers. See [A cancel erases held mail](../cancels-erase-held-mail.md). The simulator's `cancels::while_both_are_on` goes through twelve cases.

**What is left.** If the mailbox is off for as long as the sender stays, the recipient still forgets what the offer told it.

**Test.** `cancel_with_both_on_is_forgotten.py`
