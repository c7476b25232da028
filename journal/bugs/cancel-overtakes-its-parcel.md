# A message that is cancelled on its way to a mailbox is still sent, and kept

**Open.** Found by an independent tester (a model) in 0.7.0.

**Promise.** A cancelled message is "sent no more" (docs/api.md), and "A cancel has the mailbox erase the message" (docs/mailboxes.md).

**How it shows.** A message of 7 MiB is cancelled while it crosses a slow uplink, or while the mailbox is off. All of it is still sent, and the mailbox keeps it for the recipient.

**Cause.** `set_progress` ends a message's parcel only once the message is settled, and a cancelled one is `overdue`. The tombstone overtakes the parcel, and so finds no label to erase.

**Fixed in part.** A withdrawn message gets another tombstone when its parcel is held, so the mailbox erases it. The script fails with other words if it does not.

**Fix to try.** The parcel still crosses the sender's link. Withdraw it with its message, unless later copies need it to link two queues.

**Test.** `mailboxes/cancel_overtakes_its_parcel.py`
