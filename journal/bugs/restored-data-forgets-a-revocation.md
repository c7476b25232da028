# After a restore, a copy of `data` no longer knows of a revocation

**Found by.** An independent tester (a model), who tried the fixes of revived tokens.

**Promise.** A token whose file comes from a copy loses its secret (docs/operations.md).

**How it shows.** The saved files include `tokens-in-use`. A token is revoked, the office is later restored, and `data` is copied after that. The disk is lost, and both copies are put back. The token reads new mail.

**Cause.** Only a revocation writes the `.ended` mark in `data`. A restore makes a new `data`, which lacks it.

**Fix.** The marks in `data` are gone. It has a twin of the list of files in use, which each start writes, and a copied token keeps its secret only if the two agree.

**Test.** `backups/restored_data_forgets_a_revocation.py`
