# A rollback to when mail was queued goes unnoticed

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** That mail was keyed and collected after the snapshot. It then read `collected` with no ledger, and the audit passed.

**Cause.** The relays' mark counts acceptances, and a ledger is made at keying.

**Fix.** None yet. The tester's guess: count keyings too.

**Test.** `tests/bugs/marks/queued_mail_hides_rollback.py`, expected to fail.
