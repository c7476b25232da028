# Mail waits past the outside check's bound while faults follow each other

**Found by.** The outside check, seed 9302 with `--members --member-count 5 --large`, before 0.4.0: one bulk message waited 39 s, and the bound is 30.

**How it showed.** Run again for 0.5.0, once, it failed `waits` for 66 messages, and the longest took 79 s. That was a debug build, on 32 cores under a load of about 50.
Every other promise held, and all mail had arrived 2 s after the load ended.

**Cause.** Not settled. 59 of the 66 came from one plain office that was restarted a dozen times, and 16 of those went to another plain office, so members
are not needed for it. The longest wait of each pair is a bulk message of 3.7 or 8 MB, and the mail of its channel waits behind it. A member starts a half-received message
afresh, and a fault came every few seconds. We have not shown that load alone is the cause: that needs a run on an idle machine.

**Fix.** None. It is open.

**Test.** `tests/outside/outside_check.py --seed 9302 --seconds 120 --most-wait-s 30 --drain-s 200 --members --member-count 5 --large`. It is not in CI.

**Cost.** None.
