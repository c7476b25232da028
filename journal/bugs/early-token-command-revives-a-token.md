# A token command before the first start hides saved files from its check

**Fixed.** Found by an independent tester (a model). It is a gap in `c488f334`.

**How it shows.** Saved files are put back beside a `data` that has survived. Before the start, another token is made and revoked. A token that was revoked after the files were saved then reads new mail. With only a revocation before the start, living tokens lose their secrets instead.

**Promise.** "Beside the very `data` that the office last used, only the tokens that were revoked lose" their secrets (`docs/operations.md`).

**Cause.** `edit_lists` in `crates/api/src/access/tokens/restoring.rs` empties the twin in `data` when the lists differ, though only that knows which tokens live. Two empty lists then agree.

**Fix.** A command edits each list by itself, and empties the twin only if it cannot. A list that is missing beside the other stays missing.

**Test.** `backups/early_token_command_revives_a_token.py`
