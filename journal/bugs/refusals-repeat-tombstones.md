# Each try of mail that has no room sends all its channel's tombstones again

Found by an independent tester (a model) in 0.7.0. 0.6.0 has it too.

**Promise.** "Mail that does not fit waits at its sender as `mailbox_full`" (docs/mailboxes.md). Urgent mail has its own room.

**How it shows.** 40 held notes are cancelled while later mail of their channel is refused. Each refusal leaves 40 more tombstones at the mailbox. They take urgent mail's room, so an urgent report reads `mailbox_full`. If it is the sender's disk that has no room for a parcel, they go every second: five cancels cost its link 150 KiB/s, for as long as that lasts. The recipient must then fetch them all before any mail that is not urgent.

**Cause.** `Queue::recall_from` always calls `ask_again`, which forgets that any tombstone is held. A refusal and `on_no_room` both call it. The mailbox keeps every repeat.

**Fix.** A refusal, or a lack of room, recalls copies and leaves tombstones alone.

**Test.** `mailboxes/refusals_repeat_tombstones.py`, `mailboxes/short_disk_repeats_tombstones.py`
