# A rolling restart of members threw away held mail

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An office of three members was fetching held mail while its members restarted in turn. Part never arrived, and the mailbox had
erased it.

**Cause.** The fix for [a member's crash](record-1-member-drops-held-mail.md) left out the case in which one member holds both conversations. It then
issued `Deliver` and `TakeParcel` together. If only the sender's conversation moved, the log dropped the first and applied the second.

**Fix.** A member always shows a parcel and hears its answer through the log, also when it holds both conversations.

**Test.** `tests/bugs/mailboxes/shard_move_drops_held_mail.py`.

**Cost.** Every parcel at an office of members now takes two more commands, where most already did.

**Tried on paper.** Dropping `TakeParcel` together with `Deliver` would leave the mailbox's conversation ahead of its own cursor.
