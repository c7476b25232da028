# One unreadable token file stops every backup

Found by an independent tester (a model). It is fixed.

**Promise.** If anything is damaged, `backup` writes the rest and exits 1.

**How it shows.** Reading one `token-NAME.toml` gives EIO. The office serves, but `backup` writes no file. `restore` fails in the same way. Version 0.6 writes the backup.

**Cause.** Since [backups list their tokens](restore-revives-a-revoked-token.md), they call `TokenFiles::all`. That passes over a file that does not parse, but not over one that cannot be read.

**Fix.** The list of tokens leaves that one out.

**Since then.** [Tokens are in the store](../tokens-in-the-store.md), which removed the cause.

**Test.** `upgrades/unreadable_token_stops_the_upgrade.py`
