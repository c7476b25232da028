# Deleting `store.db-wal` after a crash lost the last mail

**Found by.** The developers (models), who had put it in the fault model.

**Cause.** For up to 5 s that file has the only record of a commit, and it looks like a leftover.

**Fix.** Each start gives it a second name, `last-writes`. A start or a repair takes it back if the log is gone and the database is behind `commits` or [has only part of it](half-copied-log-is-not-taken-back.md). Without that check, it could be laid over what another program has written since.

**Test.** `damage/deleted_log_loses_mail.py`. Four scripts that deleted the log to lose it now empty it, or delete both names.

**Cost.** No write. A copy of `data` that does not keep links has the log twice, until its first start.

**Left.** A log that is emptied [still stops the office](../members-stops.md), and its last mail is lost. No fix was tried. `damage/emptied_log_loses_mail.py` is expected to fail.
