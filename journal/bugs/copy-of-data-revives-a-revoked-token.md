# Putting back a copy of `data` revives a revoked token

Found by an independent tester (a model), and fixed.

**Promise.** A token whose file comes from a copy of the folder loses its secret. A copy of `data` serves in place of a backup.

**How it shows.** The small files are copied, a token is revoked, and `data` is copied after that. The disk is lost, and both copies are put back. The revoked token reads new mail.

**Cause.** A start ends the secrets of copied files only if the store is new. With one that is a copy, it notes them as originals. The [fix for `restore`](restore-revives-a-revoked-token.md) does not cover this way, which 0.6 also has.

**Fix.** A start on a copied store ends the secrets of copied files too, unless `tokens-in-use` came with them, as it does in a folder that has moved whole.

**Cost.** A folder of 0.6 has no such list. If it is moved and upgraded in one step, its scoped tokens must be made again. A copy that includes the list still passes for a move.

**Test.** `backups/copy_of_data_revives_a_revoked_token.py`
