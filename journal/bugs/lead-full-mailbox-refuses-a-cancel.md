# A cancel did not stop held mail at a full mailbox

**Found by.** An independent tester (a model), by reading. The simulator showed it.

**How it showed.** A sender had filled its part of a mailbox with urgent mail, and cancelled a message. That arrived all the same, also if the mailbox had had room again for hours.

**Cause.** Two. A tombstone counted against the same quota as the mail that it was to stop. And nothing tied its parcel to that mail, so the sender did not hear of a refusal,
and sealed it again only with its next round of inquiries.

**Fix.** Tombstones and receipts may go an eighth past a mailbox's limits. A tombstone's parcel names the run that it withdraws, and a refusal has that run buried again, at the pace of refused mail.

**Test.** The simulator's `held_mail::a_mailbox_that_is_full_of_mail_still_takes_a_cancel` and `a_cancel_that_its_mailbox_refuses_is_handed_over_again`.

**Cost.** A mailbox can hold an eighth more. The outbox's rows have a new kind of carriage.

**Rejected.** Burying all withdrawn mail again at each refusal needs no new row. But the repeats would take the room that the refused tombstones wait for.

## With a full disk

**How it showed.** A mailbox with 50 MiB free, or none, refused the tombstone. The sender went off, and the message arrived.

**Fix.** The mailbox erases the message, which needs no room. See [A cancel erases held mail](../cancels-erase-held-mail.md). A tombstone that has erased something may also use the room that is kept for keys. Letting every tombstone use it would let any sender wedge the mailbox.

**Test.** `mailboxes/full_disk_refuses_a_cancel.py`, and the simulator's `cancels::while_the_mailbox_takes_nothing`.
