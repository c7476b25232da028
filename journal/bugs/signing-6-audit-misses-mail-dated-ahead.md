# Mail that was accepted under a clock far ahead was in no audit until it was collected

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The export of the day on which it was keyed and delivered lacked it, and passed.

**Cause.** An export took the earlier of two dates. For unsettled mail the second is the present, so both lay after any period that had ended.

**Fix.** Mail that is dated after the latest day on which it can have been keyed has no known date, so every earlier period takes it.

**Test.** `tests/bugs/audits/audit_misses_mail_dated_ahead.py`.

**Cost.** Such mail is in more exports than one.
