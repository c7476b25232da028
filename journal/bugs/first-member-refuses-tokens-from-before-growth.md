# After the upgrade, the first member refuses every token from before the office grew

**Found by.** An independent tester (a model). `e5cdd833` brought it: the program from before passes.

**Promise.** "Idempotency keys, cursors, leases and scoped tokens hold at all of them" (docs/members.md).

**Trigger.** Plain use. An office of 0.5 or 0.6 has a scoped token, gains members, and is later upgraded.

**How it shows.** The first member answers that token with 401, and the others with 200. By the code, that member also takes the token's drafts for ownerless, and a restore in its folder drops the token.

**Cause.** Those versions cleared the founder's token files away as a revocation does, which leaves `token-NAME.revoked`. `TokenFiles::has_ended` (crates/api/src/access/tokens/files.rs) now takes that file for a revocation.

**Fix.** A `.revoked` file no longer counts as a revocation. We had made it so to fix [another bug](restore-revives-a-token-that-06-revoked.md), which the hashes in the list of files now cover.

**Test.** `first_member_refuses_tokens_from_before_growth.py`
