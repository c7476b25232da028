# Cancels strand later held mail on a thin link

Found by an independent tester (a model) in 0.7.0.

**Promise.** Once a message reads `held`, "its sender may then be switched off", and "Mail arrives in the recipient's next shift" (docs/mailboxes.md).

**How it shows.** 120 held notes are cancelled one by one. Their recipient has a link of 400 kbit/s, and fetches until the mailbox is empty. The five notes behind them do not come until their sender is on again.

**Cause.** Mail waits for tombstones only for `notes_first`, which is 30 s. A note that then overtakes one names an erased parcel as its predecessor. The recipient refuses it and all behind it, and the mailbox drops them.

**Fixed in part.** Mail that is not urgent now waits for all the notes that the mailbox had within those 30 s. The script fails with other words if that is stranded. Urgent mail keeps the bound, or one stolen office could delay everyone's for as long as a quota of notes takes.

**Cost.** Other mail waits behind all senders' notes.

**Fix.** A tombstone that finds its mail at the mailbox is stored with that mail's line, and the line waits for it without bound. Urgent mail thus waits only if its own sender has cancelled urgent mail.

**Test.** `mailboxes/slow_tombstones_strand_held_mail.py`
