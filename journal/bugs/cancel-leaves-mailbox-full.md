# Mail reads mailbox_full long after a cancel has emptied the mailbox

Found by an independent tester (a model) in 0.7.0. In 0.6.0 a cancel freed no room.

**Promise.** "Mail that does not fit waits at its sender as `mailbox_full`" (docs/mailboxes.md).

**How it shows.** A file of 7 MiB does not fit beside a wrong one. The wrong one is cancelled and erased. The other still reads `mailbox_full`, by the code for 30 minutes, unless its sender restarts.

**Cause.** `Pace::on_refused` pauses for as long as the message takes at 32 kbit/s. `on_buried` ends no pause.

**Fix.** When a tombstone is held, the smallest refused message of each priority is tried at once.

**Test.** `mailboxes/cancel_leaves_mailbox_full.py`
