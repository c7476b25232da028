# After a piece of a file is refused, a note that fits the mailbox reads `mailbox_full` for over 15 minutes

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `mailbox_full`: "The mailbox has no room for this sender". "The sender tries again by itself, at least every 15 minutes for small mail" (docs/mailboxes.md).

**Trigger.** Plain use. A file is larger than its sender's part of the mailbox, which by default is 512 MiB. The script uses a quota of 42 MiB and a file of 40. The sender then has a note of five bytes, on another channel.

**How it shows.** The note reads `waiting`, `mailbox_full` after 60 s in 3 of 3 runs, and after 940 s in 2 of 2. If the sender is restarted, the same note is `held` at once: 2 of 2.

**Cause.** `Pace::on_refused` (crates/protocol/src/mailbox/pace.rs) pauses the whole priority for as long as the refused bytes take at 32 kbit/s. That is 17 minutes for a piece, and 35 for a message of 8 MiB.

**Fix.** A refusal is kept for its own stream, with the message that was refused, and counts only while that still needs a copy. So a cancel ends it too. Each stream's pause grows with the number of refused streams, which keeps all that is sent in vain at 32 kbit/s.

**Cost.** Each channel is tried twice before it pauses. While another channel's mail is on its way to the mailbox, refused mail reads `recipient_unreachable`.

**Test.** `refused_file_holds_up_notes.py`
