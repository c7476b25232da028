# A copy of `data` revives its leases

Found by an independent tester (a model). `1d77b8da` made it, and `3a007453` mended only `restore`.

**How it shows.** `data` is copied while a worker has a lease of an hour. The worker collects its mail. Once the copy is put back, no claim gets any mail of that sender and channel, not even new urgent mail. A lease or a delay can last a day.

**Promise.** "A copy of `data` also serves" as a backup (`docs/operations.md`), and a restore ends leases (`docs/api.md`).

**Cause.** Only `crates/store/src/backup/restore.rs` calls `release_leases`. A start that finds its store to be a copy does not.

**Fix.** A plain office releases them at that start too.

**Test.** `backups/copy_of_data_revives_a_lease.py`
