# A store that was seconds old signed an audit for three weeks

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A successor's export had no ledger, a good signature, and passed.

**Cause.** An export wrote whatever period was asked for. Nothing knew since when the store's history was whole. A lost disk, a restore,
`ledger_retention_days` and `history_mb` (W31) all took the same path.

**Fix.** A store that takes over, under a new key or epoch, signs the network's date into its office's profile. Forgetting leaves one mark of the
latest hour that is gone. `GET /v1/audit/coverage` gives the later of the two, the export's signed header holds it, and `check` fails a period that
begins earlier. `check` also refuses any text after the last line: a blank line used to hide a second export.

**Test.** `tests/bugs/audits/audit_passes_without_ledgers.py`, `tests/bugs/audits/audit_passes_after_restore.py`, the mark in
`store/tests/history.rs`, and `exports_of_a_period_are_checked_together_and_the_missing_offices_named`.

**Cost.** One more roster update for each new key or epoch. An office fails the audit of the period in which it was restored or adopted, even if no
ledger is missing, since a copy cannot show that it was the latest. An office that was ever restored or succeeded dates its store at its upgrade.

**Tried, and wrong guesses.** The date of the first message of the present epoch needs no new record, but a quiet office would fail for months. The
store's header would be the natural place, but that changes the format, and the date must outlast a copy that is put back. "Now less the retention" is
wrong for exactly the user who raises the retention for a yearly audit. The first build took the store's lock twice in one statement, and hung.

**What is left.** An export is still the office's own word. A snapshot that is rolled back and that no peer notices claims no epoch, and so leaves no
date.
