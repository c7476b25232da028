# A cancel does not stop held mail, once the delegate has allowed the recipient a new mailbox

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** As in 1. "To change mailbox, repeat the steps with the new one" (docs/mailboxes.md).

**Trigger.** Plain use. A note is held. The delegate takes step 1, `delegate mailbox NEW --for OFFICE`, while that office is off. The sender cancels the note, and stays for 15 s. The office takes step 2 in its next shift.

**How it shows.** The old mailbox delivers the cancelled note. Before the cancel it read `waiting`, `recipient_unreachable`, as if no mailbox had it. 3 of 3 runs. With no change of mailbox it never arrives: 3 of 3.

**Cause.** Step 1 takes the place of the old grant (`sign_allowed_mailbox`, crates/roster/src/claims/mailboxes.rs). `route` (crates/protocol/src/mailbox/depositor.rs) then has no mailbox, so no tombstone is sealed. The old mailbox still passes on what it holds. From the code, no new mail can be held either, until the office's next shift.

**Fix.** The tombstone goes to the mailbox that the recipient names, allowed or not, and a mailbox takes it for any office for which it holds that sender's mail. We did not let the old mailbox go on serving: the delegate may have replaced it because it is not trusted.

**What is left.** Until the recipient names the new mailbox, the mail reads `waiting`.

**Once it has named another.** The tombstone goes only to the new mailbox, so a copy at the old one could arrive first. The recipient now opens such a copy only after its own mailbox has said that it has no notes left.
If it has no mailbox, or another member talks to that, it refuses the copy, which its sender has recalled anyway. That can cost the mail a shift. Tombstones to both would lie for a month in the outbox whenever the old one is off for good.
The test is the simulator's `after_the_recipient_has_named_another_mailbox_or_none`.

**A mailbox that is off while the sender is on.** No design stops that mail while relays store none. In one history the sender cancels, and in the other it does not. In both, the mailbox and the recipient are off until the sender is.
They then have the same disks in both, and held mail must arrive in the recipient's next shift. Only a third store could tell them apart, and that can be off too. So the cancel answers `overdue`, and `splitmesh cancel` exits 5.
`one_that_no_mailbox_hears_stays_unconfirmed` holds it to that.

**Test.** `change_of_mailbox_loses_a_cancel.py`
