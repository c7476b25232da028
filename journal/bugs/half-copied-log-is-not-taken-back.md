# A deleted log was not taken back after a crash in a checkpoint

**Found by.** An independent tester (a model). [The fix for a deleted log](deleted-log-loses-mail.md) had missed it.

**How it showed.** The office did not start, and `repair` asked to give up mail that `last-writes` still had.

**Cause.** A checkpoint copies the page with the count of commits early, so the database did not seem to be behind.

**Fix.** The log is also taken back if the database lacks some of its pages, and the two together agree with the parity.

**Test.** `damage/half_copied_log_is_deleted.py`

**Cost.** Such a start reads the whole database.
