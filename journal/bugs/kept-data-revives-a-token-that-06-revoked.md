# Saved files beside a surviving `data` revive a token that 0.6 revoked

Found by an independent tester (a model). It is a gap in `c488f334`, and 0.6.0 has it too.

**How it shows.** The files are saved under 0.6, which then revokes the office's only token. After the upgrade the system's disk is lost, and the saved files are put back beside `data`. The revoked token is accepted.

**Promise.** "Beside the very `data` that the office last used", revoked tokens lose their secrets (`docs/operations.md`).

**Cause.** With no tokens, `note_originals` in `crates/api/src/access/tokens/restoring.rs` writes no list, and `void_outdated_copies` checks no `data` that lacks one.

**Fix.** Write the empty list too.

**Test.** `backups/kept_data_revives_a_token_that_06_revoked.py`
