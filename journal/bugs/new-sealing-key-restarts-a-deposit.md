# A new sealing key restarts a message on its way to the mailbox

Found by an independent tester (a model) in 0.7.0. 3f4b90cd made it.

**How it shows.** A message needs several of its sender's daily shifts to cross to the mailbox, and its recipient renews its key each day. It begins again in each shift, and is never held. Its sender keeps it, and it reads `waiting`.

**Cause.** The sender withdraws a parcel whose key has retired, however much of it has left. The mailbox would refuse it, since that key is about to be erased.

**Fix.** A sender tells the mailbox for whom it has parcels under way. The recipient renews its key only once its mailbox says that none is, or on the key's 30th day. No parcel is taken that was refused before.

**Set aside.** Keeping one more key only moves the limit by a day. A capsule that travels apart from its body would need another format of parcel.

**Cost.** Two fields in control frames. A sender that stays off with mail half sent, or a mailbox that is off, can make one key serve for 30 days.

**What is left.** The mailbox has this only in memory, and one member does not know another's senders. So the message can still begin again after the mailbox restarts, or if it has members.
The simulator's `a_message_that_needs_several_shifts_reaches_a_mailbox_that_restarts` shows the first, and is expected to fail.

**A lead.** In that simulator, a recipient with shifts of one minute and no mail kept one key for ten days, since it never got its mailbox's word. With shifts of five minutes it renewed in each. The cause was not traced.

**Test.** `mailboxes/new_sealing_key_restarts_a_deposit.py`
