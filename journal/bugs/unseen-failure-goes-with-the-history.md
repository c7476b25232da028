# A letter that failed unseen is erased when the history forgets it

**Found by.** An independent tester (a model), on real processes.

**Promise.** A failed letter stays until its warning is dismissed, and one of unknown fate until it is removed.

**How it showed.** A letter is delivered, and is turned down after the next sweep. Nobody dismisses the warning. Once the office has run for 90 days, the copy is erased. One that is turned down before that sweep stays.

**Cause.** Its countdown began at delivery, and `sent_copies` in `mail/sweep.rs` kept it running through the failure. When the row was forgotten, the letter was no longer `Open`, which was all that the end of the period asked.

**Fix.** Each sweep reads the letter's standing, and ends the countdown of one that is `Open`. None begins for a letter that the history has forgotten.

**Test.** `tests/bugs/page/unseen_failure_goes_with_history.py`.

**Cost.** Each sweep reads the rows of all sent copies, which was not timed. A failure that the history forgets before any sweep has seen it would still be missed.

**The script then failed once in CI.** The pause between sweeps was counted in ticks, and the history ages by the monotonic clock. The script moves that clock ten days at a tick, so 90 days held less than one pause.
It had passed because each jump made the office learn the time anew, which brings on a sweep. On a busy machine that came too late. The first guess, that the ticks alone fell short, was wrong: with 2 in place of 5 it still passed.
With the relays paused as well, it failed 3 of 3. The pause now ends by the history's clock, and the script keeps both changes. What is left needs a process that is frozen for the history's whole span, within an hour of the failure.
