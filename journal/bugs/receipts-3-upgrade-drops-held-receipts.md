# The upgrade dropped receipts that waited at the recipient's mailbox

**Found by.** An independent tester (a model), on real processes. [Signing receipts](weak-27-thief-forges-receipts.md) caused it.

**How it showed.** Mail that was collected before the upgrade read `held` for another shift of each office.

**Cause.** Unsigned receipts fell under the rule for unsigned mail, which comes only by its reader's mailbox. A receipt for an office with none comes by its maker's.

**Fix.** An unsigned receipt is also taken from its maker, and from its maker's mailbox.

**Test.** The hostile `an_unsigned_receipt_needs_no_mailbox_of_its_readers_but_only_an_upgraded_store_takes_it`, which was seen to fail before. The tester's script passes too.

**Cost.** In [the 30 days after the upgrade](weak-27-thief-and-mailbox-forge-mail.md), the other office's mailbox can help a thief to forge a receipt too.
