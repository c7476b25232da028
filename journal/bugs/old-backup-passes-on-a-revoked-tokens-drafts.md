# A backup of 0.6 gives a revoked token's drafts to the next of its name

**Fixed but for one hour.** Found by an independent tester (a model). [The fix for old backups' drafts](successor-loses-drafts-of-an-old-backup.md) made it, and names it as its limit.

**How it shows.** A token is revoked under 0.6, and a backup is made while its drafts are still kept. A successor restores that, and gives the name to another person. She opens the drafts.

**Cause.** Such a backup lists no tokens, so `restore` takes the owner of each letter for a living one.

**Fix.** Versions 0.5 and 0.6 mark each letter of a revoked token as `ownerless/ID` at their next sweep, which comes at each start and within an hour. `restore` now takes no owner from a marked letter. That narrows the 30 days for which drafts are kept to that hour.

**Left.** Until that sweep, the revocation has changed only files beside `data`. So the backup is that of an office whose token still lives, and whose drafts must be kept. `restore` names the token, and `token revoke` before the name is used again shuts the drafts.

**Since then.** [Tokens are in the store](../tokens-in-the-store.md), which removed the cause.

**Tests.** `backups/old_backup_keeps_a_leavers_drafts_shut.py`. `backups/old_backup_passes_on_a_revoked_tokens_drafts.py` makes its backup within the hour, and is expected to fail.
