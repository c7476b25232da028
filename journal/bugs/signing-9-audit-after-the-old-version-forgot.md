# Ledgers that 0.4 had forgotten left no mark, so their period passed

**Found by.** An independent tester (a model), on real processes.

**How it showed.** After the upgrade, the export of such a day had no ledger and passed.

**Cause.** Only 0.5 notes what it forgets.

**Fix.** With no such note, coverage looks for a gap among the first 1,000 orders. If there is one, the office vouches only from an hour after the
earliest of those that it still has.

**Test.** `tests/bugs/audits/audit_passes_after_old_version_forgot.py`.

**Cost.** Each export reads those rows once more.

**Tried, and wrong guesses.** Writing the note in the upgrade is simpler. But members upgrade at different places in their log, so they would write
different notes, and then find that their databases differ.

**What is left.** It misses a store whose first 1,000 messages all settled later than some that were forgotten, until those go too.
