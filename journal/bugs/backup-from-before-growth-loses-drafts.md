# A backup from before an office grew lost the drafts of scoped tokens

Found by an independent tester (a model), and fixed.

A token that was made again under its old name got 404 for its draft.

**Cause.** Growing took the tokens' files away, and a plain office's backup had no ids.

**Fix.** A backup names them, and growing keeps them for older backups. See [what a restore trusts](../what-a-restore-trusts.md).

**Test.** `backups/backup_from_before_growth_loses_drafts.py`
