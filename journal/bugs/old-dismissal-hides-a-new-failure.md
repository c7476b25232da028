# A dismissed warning hides a letter's next failure, and the timer erases it

**Found by.** An independent tester (a model), on real processes.

**Promise.** A count beside Sent shows mail that failed, and a failed letter stays until its warning is dismissed.

**How it showed.** The writer dismisses "Not all sent", and later presses Send the rest. The file is turned down. Nothing is counted beside Sent, and 30 days later the letter and its file are erased.

**Cause.** A dismissal is a count of warnings. Being unfinished counts as one, and stops counting once the rest is accepted, so the next failure was taken for the dismissed one, by the index and by `standing` in `mail/sweep.rs`. 0.6 does the same.

**Fix.** The commit that records a letter as all sent deletes its dismissal. It is in `record`, which the sweep's recovery of a lost batch uses too.

**Test.** `tests/bugs/page/old_dismissal_hides_new_failure.py`.

**Cost.** A failure that was dismissed together with "Not all sent" shows once more.
