# A script took the last receipt for all

**Found by.** The developers (models), in one CI run on an overloaded machine.

**How it showed.** `members/serves_before_old_history.py` said that a member described an old message otherwise than its office had.

**Cause.** The test was wrong. It waited for the last message to read `collected`, and then noted the answers that it would hold the members to.
Each receipt is sent once, by any relay, so an earlier one can come later. That run's log shows eight such messages still in the outbox.
Pausing the relays that carry one receipt gave the same state in three of three runs, and the sender caught up about 2 s later.

**Fix.** `await_collected` waits for every message, here and in 18 other set-ups. The script prints where two answers differ. No check was eased.

**Test.** The script itself.
