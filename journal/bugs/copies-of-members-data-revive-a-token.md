# Copies of all members' `data` revive a revoked token

Found by an independent tester (a model). 0.6.0 has it too. [What a restore trusts](../what-a-restore-trusts.md) names it as left.

**How it shows.** Three members are stopped, and each one's `data` is copied. A token is revoked, and later the copies are put back. The token reads new mail at the members that did not make the revocation.

**Promise.** "A copy of `data` also serves", and starting with one ends the secrets of tokens that may have been revoked (`docs/operations.md`).

**Cause.** Only the member that answers the revocation leaves its mark outside `data`, in `revoke` of `crates/api/src/access/tokens/manage.rs`.

**Fix.** The log names each revoked token, and every member leaves the mark within a second, or as it stops. One that is down until the copies are put back has none.

**Test.** `backups/copies_of_members_data_revive_a_token.py`
