# A `recv --follow` that waited for its first turn exited at a restart

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Exit 3, though the office had been holding its request for seconds.

**Cause.** A reader outlasts an outage only once it has reached the office, and that counted from its first turn.

**Fix.** It lists one entry first.

**Test.** `tests/bugs/files/waiting_follower_dies_at_restart.py`, the tester's.

**Cost.** One more request for each run.
