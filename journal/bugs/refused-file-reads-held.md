# A file that its mailbox refuses reads `held` for moments, and is sent again with little pause

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `held` means "The mailbox has it on disk", and "The sender may be switched off". With no room it reads `waiting`, `mailbox_full` (docs/mailboxes.md).

**Trigger.** Plain use. A file of 12 MiB and 1,000 bytes is more than its sender may leave at the mailbox.

**How it shows.** It reads `held` for some milliseconds, 1 to 7 times in two minutes, and between those `recipient_unreachable`. The sender sent 158, 211 and 1,035 MiB for it in that time. 3 of 3 runs. The control, a file of exactly 12 MiB, reads `mailbox_full` throughout and costs 70 MiB.

**Cause.** The mailbox refuses a full piece and takes the short last one, which stands for the file. `end_deposit` (crates/protocol/src/store/outbox.rs) marks that as held before the recall is stored. `Pace::on_held` (mailbox/pace.rs) also clears the refusals, so the back-off starts anew. This follows up a lead of `ledger`.

**Fix.** The store calls no message held while the one before it in its queue has been refused. That also covers a note behind a refused message, and a crash before the recall. A refusal is no longer cleared by any parcel that is held, but only by the refused one.

**Test.** `refused_file_reads_held.py`
