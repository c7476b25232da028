# After a crash, receipts hold up urgent mail and cancels

Found by an independent tester (a model) in 0.7.0. b4eb2a22 made it.

**Promise.** Urgent mail goes first, and a cancel needs its sender on for "a few seconds" (docs/mailboxes.md).

**How it shows.** An office with a mailbox and 64 kbit/s has had mail from 20 others. After a crash, an urgent note to the mailbox's office takes 78 s, and later ones 4 s.

**Cause.** The start made a receipt for every recent sender at once. All of an office's notes passed urgent mail, and a tombstone waited behind them.

**Fix.** Those receipts are made one sender at a time, for half of the uplink. Notes pass urgent mail only while a tombstone is among them.

**Cost.** They take twice as long, or a second each while the uplink's rate is unknown. A stop makes the rest at once. Those that gather while the mailbox is down still precede a tombstone.

**Test.** `mailboxes/receipts_hold_up_urgent_mail.py`
