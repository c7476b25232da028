# Members report a message as failed though it was read

Found by the checker in [a run on 110 machines](../scale-0.8.md), once in 3.3 million messages. 0.7 has the same code.

**How it shows.** A member's entries wait over 2 s, as on a full machine. A message that it sent is read and collected, and then reads `failed`, as `superseded` with `maybe_delivered`. The later ones of its queue read `collected`.

**Promise.** A message is delivered exactly once or reported failed. The mark had no cause either.

**Cause.** The settlements of an entry that is stuck go ahead of it, since they free room. Each entry had a timer of its own for that, and timers that end together run in any order: on a busy worker, the later ran first in 20 tries of 20.
An arrival is proved by the row at the end of its run. If a later entry's collection went first, that row was gone, and the arrival failed for want of proof. The same order could record a thief's mail as collected before its check.

The run kept no log of entries, so this was inferred. The message was the first of a train, which readers collect by itself, and it failed 2.5 s after it was read. No other order of those commands was found that gives the same states.

**Fix.** The proposer's own thread lets them pass, from one queue. A plain office always did so in order.

**Test.** `entries_that_are_stuck_together_settle_in_their_order_since_any_other_fails_mail_that_was_read`, which applies them in both orders.

**On real processes.** An independent tester (a model) then reproduced it, with `by_hand/stuck_settlements_fail_read_mail.py`. The members' `bodies` hang under a delivery, and all stall as the timers end.
Before the fix, two of three collected messages read `superseded` in each of 6 runs. With it, none did in 6 runs of six rounds.
