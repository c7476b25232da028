# A copy that includes `tokens-in-use` brings a revoked token back

**Found by.** An independent tester (a model) in 0.7.0.

**Promise.** "Starting a copy of the folder with no `data`, or with a copy of `data`, ends those secrets too" (docs/operations.md).

**How it shows.** The saved files are copied with `token*`. A token is revoked, and `data` is copied after that. The disk is lost, and both copies are put back. The token reads new mail.

**Cause.** `have_moved` (crates/api/src/access/tokens/restoring.rs) takes a list that came along for proof of a move.

**Fix.** The list of files in use has a twin in `data`, and a copied token keeps its secret only if the two agree. Our first fix put each revocation's mark in `data`, which [a restore then lost](restored-data-forgets-a-revocation.md). To void every copied token would be simpler, but a move to a new disk would then end all staff links. If both copies are from before the revocation, nothing tells them from such a move.

**Test.** `backups/copy_of_the_folder_revives_a_revoked_token.py`
