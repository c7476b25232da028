# A restore loses the drafts of a token that was replaced since the saved copy

**Found by.** An independent tester (a model), who tried the fixes of revived tokens.

**Promise.** "Make it again under that name, and it keeps its drafts" (docs/operations.md).

**How it shows.** Amina's link is replaced after the token files were saved, and she writes a draft. Those files are copied into the folder, and a new backup is restored. Her link gets 401, and once it is made again it has no draft.

**Cause.** `cp` keeps the inode, so the revoked token's record passes for an original, and is not voided. `fit_to` (crates/api/src/access/tokens/restoring.rs) removes only voided records, and writes the backup's id only where no file is.

**Fix.** The list of files in use has each one's hash, so other bytes in the same file count as a copy.

**Test.** `backups/restore_loses_a_replaced_tokens_drafts.py`
