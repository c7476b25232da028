# Restoring members' short mail needs many times the disk that the guide says

Found by an independent tester (a model) in 0.7.0.

**Promise.** "Restoring needs twice the backup's size in free disk" (docs/members.md).

**How it shows.** A backup of 3,000 short notes has 1.1 MiB. With 19 MiB free, `restore` fails with a bare "No space left on device", after the guide has had every member stopped. 0.6.0 fails the script too.

**Cause.** A backup has neither padding nor the parity of short mail. `unpack` gives each body whole blocks and its parity, 8 KiB at least, and `rekey` copies them all.

**Fix.** Only a successor's restore copies the bodies. Otherwise the first start [moves them within their file](repaired-lone-member-needs-twice-its-disk.md). The guide now counts the 8 KiB that each message takes in any store.

The script first gave ten times the backup's size, in which that store cannot lie at all. It now gives just what the guide says, to 20,000 notes, and fails with the second copy. `killed_restore_revives_token` killed the restore in that copy, and now does so just before it removes `member.toml`.

**Test.** `backups/restore_needs_more_disk_than_told.py`
