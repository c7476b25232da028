# A moment's full disk at the mailbox stops a channel for half an hour after a cancel

Found by an independent tester (a model) in 0.7.0. It came with 0c1e3bab.

**Promise.** "Mail that does not fit waits at its sender as `mailbox_full`" (docs/mailboxes.md).

**How it shows.** A note before a held file of 7 MiB is cancelled while the mailbox's disk is full for some seconds. The file and all later mail of its channel then read `mailbox_full`, though the mailbox has room, and has the file.

**Cause.** The refused tombstone recalls the file. Its second copy is refused too, which pauses the stream for as long as it takes at 32 kbit/s.

**Fix.** That pause ends when the tombstone is held.

**Test.** `mailboxes/refused_tombstone_doubles_held_mail.py`
