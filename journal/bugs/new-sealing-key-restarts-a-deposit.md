# A new sealing key restarts a message on its way to the mailbox

Found by an independent tester (a model) in 0.7.0. 3f4b90cd made it. **It is open.**

**How it shows.** A message needs several of its sender's daily shifts to cross to the mailbox, and its recipient renews its key each day. It begins again in each shift, and is never held. Its sender keeps it, and it reads `waiting`.

**Cause.** The sender withdraws a parcel whose key has retired, however much of it has left. The mailbox would refuse it, since that key is about to be erased.

**No fix was tried.** Keeping one more key only moves the limit by a day. The capsule would have to travel apart from the body, so that it alone is made again, which changes the parcel's format.
Undoing the renewal would leave all held mail open to a later seizure, which is worse.

**Test.** `mailboxes/new_sealing_key_restarts_a_deposit.py` is expected to fail.
