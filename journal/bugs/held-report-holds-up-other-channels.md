# A held message that has no room holds up its sender's other channels

**Open.** Found by an independent tester (a model).

**How it shows.** A mailbox holds a report of 8 MiB, and then a note on another channel. The recipient has room only for the note, which does not come while the sender is off.

**Cause.** Both are in the mailbox's main line for that sender. Only a channel with a file gets one of the seven [side lines](../idle-files-give-way.md#mail-behind-a-held-file-k44).

**A fix was not attempted.** `choose_line` could give one to a channel with any large message. That would pass the test, and only move the edge: a smaller message would still block, and reports would take the lines that files need.
A whole fix lets the recipient pass over a parcel and leave it at the mailbox, which changes the protocol.

**Test.** `mailboxes/held_report_holds_up_other_channels.py`, which is expected to fail.
