# Saved files bring back a token that was revoked after the office grew

Found by an independent tester (a model). `0b2438d0` brought it back: a program with the earlier fix passes.

**Promise.** Starting a copy of the folder "with a copy of `data`, ends those secrets too. Only a whole folder that was copied at one moment keeps them" (docs/operations.md).

**Trigger.** The files are saved with `token*`. The office grows, revokes a token, and shrinks to one member. Its disk is lost, and the saved files are put back with a later copy of `data`.

**How it shows.** The revoked token reads new mail.

**Cause.** Only a plain office writes `data/tokens-in-use`. So a member's still equals the saved list, and `void_copies` (crates/api/src/access/tokens/restoring.rs) takes that for a move.

**Fix.** A member empties that file as it starts.

**Test.** `backups/copy_revives_a_token_that_members_revoked.py`
