# A restore brings back a name's second token that was revoked under 0.6

**Found by.** An independent tester (a model), who tried the fixes of revived tokens.

**Promise.** A token whose file comes from a copy loses its secret (docs/operations.md).

**How it shows.** As in [the first case](restore-revives-a-token-that-06-revoked.md), but an earlier token of that name had been revoked too. The stolen token reads new mail.

**Cause.** `token-NAME.revoked` names only the first, and a record that `cp` has overwritten still passes for an original.

**Fix.** The list of files in use has each one's hash, so other bytes in the same file count as a copy.

**Test.** `upgrades/restore_revives_a_second_token_that_06_revoked.py`
