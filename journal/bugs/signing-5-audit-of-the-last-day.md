# An export that was made on a period's last day passed

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Mail of that evening was in neither of two consecutive exports.

**Cause.** The check refused only an export from before the last day.

**Fix.** From the next day on, an export of the last day fails too.

**Test.** `tests/bugs/audits/audit_last_day.py`.

**Cost.** A monthly timer must run after the month has ended.
