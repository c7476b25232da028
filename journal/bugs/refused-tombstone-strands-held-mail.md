# A cancel at a full mailbox strands later mail, which still reads held

Found by an independent tester (a model) in 0.7.0.

**Promise.** Once a message reads `held`, "its sender may then be switched off", and "Mail arrives in the recipient's next shift" (docs/mailboxes.md).

**How it shows.** One held note is cancelled while the disk of the mailbox is full. The five behind it still read `held`, and do not come in the recipient's shift.

**Cause.** The mailbox erases the note and refuses its tombstone. `on_buried` only tries that again, so nothing tells the sender's users to stay on.

**Fix.** A refused tombstone recalls the later mail of its stream. That reads `mailbox_full`, and is sealed again with its new predecessor.

**Cost.** That mail crosses both legs twice.

**Test.** `mailboxes/refused_tombstone_strands_held_mail.py`
