# A restart after a sleep let expired mail leave

**Found by.** An independent tester (a model). [The fix for miscounted sleeps](miscounted-sleep-fails-mail.md) made it, so no release has it.

**How it showed.** A laptop with no link accepted a note with a deadline of two hours, slept for three, and was restarted. The note was delivered.

**Cause.** The sleep moved the deadline on, on disk. What was to move it back lay only in memory.

**Fix.** The store keeps the sleeps that it has left out, and counts them in whichever start next hears the time. That costs one new kind of record.

**Tests.** `clocks/restart_forgets_a_sleep.py` and `a_sleep_moves_each_unstamped_deadline_once`.
