# A backup of 0.6 gives a revoked token's drafts to the next of its name

**Open.** Found by an independent tester (a model). [The fix for old backups' drafts](successor-loses-drafts-of-an-old-backup.md) made it, and names it as its limit.

**How it shows.** A token is revoked under 0.6, and a backup is made while its drafts are still kept. A successor restores that, and gives the name to another person. She opens the drafts.

**Cause.** Such a backup lists no tokens, so `restore` takes the owner of each letter for a living one.

**Fix.** None was tried in code. Version 0.6 notes a revocation only beside `data`, so the backup does not show it. Undoing that fix would lose the drafts of all staff, which is worse.

**Test.** `backups/old_backup_passes_on_a_revoked_tokens_drafts.py`
