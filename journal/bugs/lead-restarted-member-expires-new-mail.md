# A member that started as network time stepped expired new mail

**Found by.** An independent tester (a model), who saw 14 such messages once. A script then showed it in every run.

**How it showed.** The members' machine woke after eight days, and one of them was restarted. All 100 messages of the next 20 s read `overdue`, `deadline`.

**Cause.** Deadlines [move with a step](store-5-resumed-machine-expires-new-mail.md) only if a member sees one between two of its own readings. The new process
had no earlier reading. It heard the time before the others did, and set the store's clock with no step. By reading, so could a member that took up shards after a slower
one had set that clock back.

**Fix.** A member asks for a step before each setting of the clock, and the store judges by its own. The store also moves the last minute's mail, since a new process
cannot tell how old the mail before its start is.

**Test.** `tests/bugs/clocks/resumed_members_expire_new_mail.py`, which failed before, and the simulator's `a_member_that_starts_as_network_time_steps_expires_old_mail_and_no_new`.

**Cost.** One more entry in the log for each setting.

**Wrong guess.** That the pause alone would do it, as members take shards from each other on waking. Four runs with no restart passed.

**Set aside.** Moving all the incarnation's mail at a new member's word. Old mail would then leave days past its deadline.
