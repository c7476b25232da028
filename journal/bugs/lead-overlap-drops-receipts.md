# A sender that left just as its recipient came on got no receipt

**Found by.** Reading the code for [the receipts that a stop dropped](lead-stop-drops-receipts.md). The simulator showed it.

**How it showed.** Two shifts overlapped by a few seconds. The recipient then fetched and collected held mail, and the sender read `held` in its next shift.

**Cause.** A recipient made no sealed receipt for a sender that it had heard in the last 30 s, since an ack went directly. Nothing showed that the sender was still there to hear it.

**Fix.** Sealed mail always gets a sealed receipt.

**Test.** The simulator's `held_mail::a_sender_that_leaves_just_before_its_held_mail_is_fetched_finds_a_receipt`.

**Cost.** One needless receipt, as large as a small message, when held mail is fetched while its sender is on.
