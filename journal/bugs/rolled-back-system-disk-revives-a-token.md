# A snapshot of the system's disk revives a revoked token beside the latest `data`

**Fixed.** Found by an independent tester (a model). It is a gap in `c488f334`. By the code, 0.6.0 has it too.

**How it shows.** `data` has a disk of its own. A token is revoked, and the system's disk goes back to an earlier snapshot. The token reads new mail. The script keeps the files' inodes with hard links.

**Promise.** "Beside the very `data` that the office last used", revoked tokens lose their secrets (`docs/operations.md`). That page warns of snapshots, but only for mail that comes twice.

**Cause.** `void_unlisted` in `crates/api/src/access/tokens/restoring.rs` spares a file that either list names. The list outside `data` has gone back with the file.

**Fix.** Both lists keep each revoked token, and a start repeats the revocations that either knows. A revocation is never undone, so nothing need judge which list is the later.

**Cost.** About 200 bytes in each list for each revocation.

**Test.** `backups/rolled_back_system_disk_revives_a_token.py`
