# A copy of `data` shows the names of scoped tokens

**Fixed in 0.8.** Found by reading, by a developer (a model), in the unreleased 0.7.0.

**How it shows.** `data/tokens-in-use` has each token's name in the clear, also after its revocation. Those are often people's names, and nothing else in `data` has any.

**Cause.** That file is the twin of the list beside `data`, where the files' own names show them anyway.

**Tried, and undone.** We sealed the twin's names under the office's own `token`, since `token create` and `token revoke` do not unlock its key. After a change of `token`, a start found each name again by a hash, among the tokens' files and the stored letters.
Within minutes an independent tester (a model) showed that this [revived revoked tokens](changed-token-forgets-a-revocation.md) and [ended living ones](failed-start-ends-living-tokens.md). That is worse than the names, and its mends would have had no tester.

**Left to try.** The same, with revocations kept by a hash that needs no name, and with `token` read before the list.

**Since then.** [Tokens are in the store](../tokens-in-the-store.md), which removed the cause.

**Test.** `backups/copy_of_data_names_staff.py`
