# The printed restore brought a revoked token back

Found by an independent tester (a model), and fixed.

After a lost disk, the copy of the folder had the token's file, and the token read new mail.

**Cause.** `restore` took whatever files were there.

**Fix.** A file that is a copy loses its secret. See [what a restore trusts](../what-a-restore-trusts.md).

**Test.** `backups/restore_as_printed_revives_a_revoked_token.py`
