# Staff cannot reach their drafts after a successor restores a backup of 0.5 or 0.6

Found by an independent tester (a model). The fix for backups of 0.7 does not cover it.

**Promise.** After a restore "into a folder in which 0.7 has never run", "`restore` names" the scoped tokens (CHANGELOG.md). "Make it again under that name, and it keeps its drafts" (docs/operations.md).

**Trigger.** A plain office's backup from before 0.7 is restored where its `token-*.toml` are not: at a successor, or at an office that has grown under 0.6 since.

**How it shows.** `restore` exits 0 and names no token. A new token of the old name gets 404 for the drafts, and so does the office's own. By the code they are erased after 30 days, as are the sent copies.

**Cause.** `TokenFiles::fit_to` (crates/api/src/access/tokens/restoring.rs) learns the tokens' ids from the colophon, from members' notes or from the files. Here there is none of the three.

**Fix.** For such a backup, `restore` takes the owners from its letters, and names them as it does a listed token. Of several ids under one name, the last to write counts. No new file or list is kept.

**Limit.** At a successor, nothing shows that a token was revoked [just before the backup](old-backup-passes-on-a-revoked-tokens-drafts.md). Whoever is then given its name gets its drafts.

**Test.** `successor_loses_drafts_of_an_old_backup.py`
