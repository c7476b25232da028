# A short letter that went whole read "Not all sent"

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** Letters were sent until the disk was full. The last was delivered, but the page showed it as interrupted.

**Cause.** Its message took the last room above the reserve, so the record of its acceptance was refused.

**Fix.** That record may use the reserve.

**Test.** `tests/bugs/page/small_letter_not_all_sent.py`, which showed it only at times.

**Cost.** One small write from the reserve.
