# Old data brought a revoked token back at a lone member

Found by an independent tester (a model), and fixed.

The token read mail that was sent after its revocation.

**Cause.** A member's tokens lie in its store, and a lone one has no majority to correct that.

**Fix.** A revocation leaves a mark outside `data`. See [what a restore trusts](../what-a-restore-trusts.md).

**Test.** `backups/old_data_of_a_lone_member_revives_a_token.py`
