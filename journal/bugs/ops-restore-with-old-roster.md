# After a restore with an old roster, mail failed as `recipient_revoked`

**Found by.** An independent tester (a model), from reading.

**How it showed.** The roster had been kept apart from the backups, as the guide says, and lacked a later office. Overdue mail for that one
failed as `recipient_revoked`, and could still arrive. Waiting mail gave the same reason.

**Cause.** An office that the roster did not list was taken for revoked.

**Fix.** Only an entry that says so is a revocation. Other mail waits as `recipient_unreachable` until the roster has caught up.

**Test.** `tests/bugs/backups/restore_with_old_roster.py`.

**Cost.** Overdue mail for an office that a reissue has dropped stays `overdue` until that office is listed again.
