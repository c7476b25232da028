# Members that are made again revive a revoked token

**Fixed in 0.8.** Found by an independent tester (a model) in 0.7.0.

**Promise.** "Revoking a token ends its requests and leases at once" (docs/api.md).

**Trigger.** A token is revoked while one of three members is off. The other two are lost with their disks, and are made again with `member replace --lose-mail`.

**How it shows.** The token reads new mail. Neither the command nor the guide says to revoke it again.

**Cause.** The office goes back to the survivor's log, which lacks the revocation. `restore` ends the secrets of scoped tokens for that reason, and this path does not.

**Since then.** [Tokens are in the store](../tokens-in-the-store.md), which removed the cause.

**Test.** `members/remade_members_revive_a_token.py`
