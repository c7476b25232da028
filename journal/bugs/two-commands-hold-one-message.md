# A restart gives one message to two workers

**Fixed.** Found in the project's own documents by an independent tester (a model).

**How it showed.** Two `recv --exec` share a channel. The office restarts, or the first one's member hangs, and the second runs its command while the first's still works. The late one can overwrite newer data.

**Cause.** A lease ended with the incarnation that had granted it. And `recv` let its command go on whatever became of the lease.

**Fix.** Leases, delays and claims' keys were already stored in running time, which goes on from one start to the next. So they simply stay in force. One that ends implausibly far ahead counts as over, in case a repair has lost the clock. Turns still end, since their connections do. So does a lease that an earlier version granted, as that version promised: the first try revived those, which two tests of upgrades caught.

`recv --exec` kills its command when `extend` gives 409. At a member it does so too when no extension has been confirmed for nearly a lease, since the others may go on without that member. An office of one machine that is down gives the mail to nobody, so there the command goes on.

**Cost.** If a worker dies with its office, its mail waits out the rest of the lease. A command is killed and run again if its office hangs for 10 s. A `recv` that is itself paused kills nothing until it goes on.

**Tests.** `receiving/two_commands_hold_one_message.py`, `leases_delays_and_keys_outlast_a_restart_but_not_the_loss_of_the_clock`. The seeded test of stale claims now restarts too.
