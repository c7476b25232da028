# A first member does not start while an old token's file cannot be read

**Found by.** An independent tester (a model) in 0.7.0.

**Promise.** The promises hold when a read fails (docs/promises.md).

**How it shows.** An office with a scoped token grows. Reads of `token-NAME.toml`, which it no longer uses, then fail. The first member exits at its start.

**Cause.** `Tokens::open` calls `void_all` (crates/api/src/access/tokens/files.rs), which reads each file at every start and passes the error on.

**Fix.** A member takes the secrets only from the old files that it can read, and tries the others at its next start. It never uses those files.

**Test.** `members/unreadable_old_token_keeps_member_down.py`
