# An office that was brought back from a thief's successor failed the audit of earlier days

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** It had one store and every ledger.

**Cause.** The thief's key among its former ones made it look like a successor.

**Fix.** [That of the real successor](votes-3-real-successor-cannot-return.md).

**Test.** `tests/bugs/audits/brought_back_office_fails_audit.py`.

**Cost.** None.
