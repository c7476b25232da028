# A revoked token works again once the office's own token has changed

Found by an independent tester (a model) in 0.7.0. [Sealing the tokens' names](copy-of-data-names-staff.md) made it.

**How it showed.** A token with no letters is revoked. Its `data` then lies beside another `token`, after a lost disk or at a successor that adopts it. The revoked token's file is put back after the start, and works, also over restarts. If the disk of `data` is full, so does a file that is put back before the start.

**Cause.** `seal_names_afresh` drops a revocation whose name it cannot find. On a full disk it cannot write the names that it finds, and `void_unlisted` takes the revoked entry's hash for that of a living token.

**Fix.** The sealing was undone.

**Tests.** `backups/changed_token_forgets_a_revocation.py` and `backups/changed_token_on_a_full_disk_revives_a_token.py`
