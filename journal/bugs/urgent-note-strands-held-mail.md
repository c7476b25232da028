# An urgent note makes a recipient drop the held mail that it has overtaken

Found by an independent tester (a model) in 0.7.0. 0.6.0 has it too.

**Promise.** Once a message reads `held`, "its sender may then be switched off", and "Mail arrives in the recipient's next shift" (docs/mailboxes.md).

**How it shows.** An office has an uncollected note on each of 70 channels, and another for each is held. It collects in a shift that is too short to fetch those. The sender then leaves an urgent note. 39 of the 70 held notes do not come in the next shift.

**Cause.** The urgent header's `settled_below` has `on_released` forget the channels' cursors. The older parcels still name the collected notes as their predecessors. `has_predecessor` asks only the cursor, so they are refused, and the mailbox drops them.

**Fix.** A header says nothing of what has settled while its sender may have copies in another line, which it could overtake.

**Test.** `mailboxes/urgent_note_strands_held_mail.py`
