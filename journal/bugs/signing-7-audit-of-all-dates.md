# An export with no first day passed as "all dates" though ledgers were gone

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A restored office's plain export was listed as covering all dates.

**Cause.** Coverage was compared only with a first day that was given.

**Fix.** Such an export fails if the office's store or key was replaced since the oldest ledger that it would keep. If it has only forgotten ledgers
by age, the export passes, and the report gives the day from which it is whole.

**Test.** `tests/bugs/audits/audit_of_all_dates_passes.py`, which failed before the second part.

**Cost.** After a restore, an audit needs `--from` until the ledgers of that time would have been forgotten.

**Tried, and wrong guesses.** The first fix only changed the report's line, and loosened the test to accept that. We thought that failing would fail
every plain export of an office that is older than its 90 days of retention. A second reader made the test strict again, and the two causes of a gap
turned out to be known apart already.
