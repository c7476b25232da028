# A letter that failed unseen is erased when the history forgets it

**Found by.** An independent tester (a model), on real processes. It is open.

**Promise.** A failed letter stays until its warning is dismissed, and one of unknown fate until it is removed.

**How it shows.** A letter is delivered, and is turned down after the next sweep. Nobody dismisses the warning. Once the office has run for 90 days, the copy is erased. One that is turned down before that sweep stays.

**Cause.** Its countdown began at delivery, and `sent_copies` in `mail/sweep.rs` keeps it running through the failure. When the row is forgotten, the letter is no longer `Open`, which is all that the end of the period asks.

**A fix to try.** End a countdown whose letter is found to be `Open`, and note the failure with the letter.

**Test.** `tests/bugs/page/unseen_failure_goes_with_history.py`, which is expected to fail.
