# A cancel at a full mailbox strands later mail, which still reads held

**Open.** Found by an independent tester (a model) in 0.7.0.

**Promise.** Once a message reads `held`, "its sender may then be switched off", and "Mail arrives in the recipient's next shift" (docs/mailboxes.md).

**How it shows.** One held note is cancelled while the disk of the mailbox is full. The five behind it still read `held`, and do not come in the recipient's shift. [The design](../cancels-erase-held-mail.md) names this cost, and no guide does.

**Cause.** The mailbox erases the note and refuses its tombstone. `on_buried` only tries that again, so nothing tells the sender's users to stay on.

**Fix to try.** Have later mail of that stream read `mailbox_full` while a tombstone stands refused, or write the tombstone into the room of what it erased.

**Test.** `mailboxes/refused_tombstone_strands_held_mail.py`
