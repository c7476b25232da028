# Saved files bring back a revoked token beside a `data` that has survived

Found by an independent tester (a model). `0b2438d0` brought it back, by dropping the marks in `data`.

**Promise.** A token whose file comes from a copy "may have been revoked since, so it loses its secret" (docs/operations.md).

**Trigger.** `data` has a disk of its own. The system's disk is lost, and the saved files are put back.

**How it shows.** The revoked token reads new mail.

**Cause.** A start looked for copies only if the store was empty or old.

**Fix.** It also looks if the list of files in use differs from its twin in `data`. That twin is then the latest, so the tokens that it names keep their secrets. A `data` that has had no token under 0.7 has no twin, and is not checked.

**Test.** `backups/saved_files_beside_kept_data_revive_a_token.py`
