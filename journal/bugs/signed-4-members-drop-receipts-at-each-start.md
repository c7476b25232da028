# An office of members on shifts dropped its receipts at every start

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Delivered mail read `held` at its sender, shift after shift.

**Cause.** The first member to be ready owns all conversations, and opens the waiting parcels. Its receipt waits a few seconds in memory. The other members then take their shards, and the receipt was dropped
with its conversation. The answer to each inquiry went the same way.

**Fix.** A member that loses a conversation writes what its receipt was to tell of into the log, and the new owner makes the receipt. So it does for a receipt whose own write may have come too late.

**Test.** The simulator's `held_mail::a_receipt_follows_its_conversation_to_another_member`. The tester's script passes too.

**Cost.** One more kind of command in the log.

**Rejected.** Having the old owner make the receipt as it lets go. Its cursors may be ahead of the log, by commands that the move has voided, so it could report mail delivered that is not.

**A wrong guess.** [The fix for stops](lead-stop-drops-receipts.md) left moves alone, since the office is still on and answers the next inquiry. That forgot that the inquiry comes at a start too.

**A lead of the same tester:** that a parcel which a mailbox drops is never sealed again for such an office. With this fix it is. In one run with a mailbox's folder copied back, the mail came in the second shift.
