# Saved files beside a surviving `data` pass on a revoked token's drafts

Found by an independent tester (a model). It is a gap in `c488f334`. In 0.6.0 the revoked token itself came back.

**How it shows.** The office's files are saved. The link `desk` is then revoked, and made for another person. The system's disk is lost, and the saved files are put back beside `data`. The start says to make `desk` again. That token opens the first person's draft, and nothing opens the second one's.

**Promise.** A new token of an old name "gets none of the old one's drafts" (`docs/api.md`). One that is made again "keeps its drafts" (`docs/operations.md`).

**Cause.** `void_unlisted` in `crates/api/src/access/tokens/restoring.rs` leaves the saved file's id, which is the revoked token's. Only `restore` calls `fit_to`, and `tokens-in-use` has no ids. By the code, a token that is newer than the saved files loses its drafts too.

**Fix.** Keep each token's name and id in `tokens-in-use`, and fit the files to the twin in `data`.

**Test.** `backups/kept_data_passes_on_a_revoked_tokens_drafts.py`
