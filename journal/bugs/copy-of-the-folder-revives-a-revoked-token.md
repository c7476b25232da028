# A copy that includes `tokens-in-use` brings a revoked token back

**Open.** Found by an independent tester (a model) in 0.7.0.

**Promise.** "Starting a copy of the folder with no `data`, or with a copy of `data`, ends those secrets too" (docs/operations.md).

**How it shows.** The saved files are copied with `token*`. A token is revoked, and `data` is copied after that. The disk is lost, and both copies are put back. The token reads new mail.

**Cause.** `have_moved` (crates/api/src/access/tokens/restoring.rs) takes a list that came along for proof of a move.

**Fix to try.** Do as the guide says, and end the secrets beside any copied store. Whoever moves a folder then makes its tokens again, or says by a command that it has moved.

**Test.** `backups/copy_of_the_folder_revives_a_revoked_token.py`
