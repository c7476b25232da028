# One unreadable token's file stops a restore

Found by an independent tester (a model). `0b2438d0` brought it: the program from before passes.

**Promise.** Such a file is only a warning, `tokens_unreadable` (docs/operations.md).

**Trigger.** A token's file lies on a bad sector, and a backup is restored in that folder.

**How it shows.** `restore` exits 1.

**Cause.** `void_copies` had begun to read every file for its hash.

**Fix.** A file that cannot be read is judged by its id alone, as before. One that is a copy still stops the restore, since it might recover with its secret.

**Since then.** [Tokens are in the store](../tokens-in-the-store.md), which removed the cause.

**Test.** `upgrades/unreadable_token_stops_the_upgrade.py`
