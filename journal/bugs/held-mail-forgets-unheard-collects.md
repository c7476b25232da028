# Held mail makes a full table forget collects that its sender has not heard of

**Open.** Found by an independent tester (a model) in 0.7.0, while trying to break [the fix for the direct route](thin-recipient-forgets-what-it-collected.md). It shows before that fix too.

**Trigger.** No fault. A recipient collects one sender's mail in 4,096 queues while that sender is off. It then fetches a held note of a new queue from its mailbox.

**How it shows.** When the sender is back, 512 of the collected notes read `delivered`, `unconfirmed`. All mail arrives, once.

**Cause.** To make room, the recipient forgets an eighth of its cursors. By mailbox, `may_be_unheard` in `crowding.rs` lets a cursor go with its news untold, if its mail is older than any that is owed.

**Not tried.** No fix was attempted. Such cursors could wait in the room of those that are too young to go, and be forgotten only once that is full.

**Test.** `mailboxes/held_mail_forgets_unheard_collects.py`, which is expected to fail.
