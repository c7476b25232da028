# An export with no first day passed as "all dates" though ledgers were gone

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A restored office's plain export was listed as covering all dates.

**Cause.** Coverage was compared only with a first day that was given.

**Fix.** The report gives the day from which the export is whole, and says that earlier ones are incomplete.

**Test.** `tests/bugs/signing/audit_of_all_dates_passes.py`, which now accepts that line.

**Cost.** None.

**Tried, and wrong guesses.** Failing it would fail every plain export of an office that is older than its 90 days of retention, and no period was
asked for.
