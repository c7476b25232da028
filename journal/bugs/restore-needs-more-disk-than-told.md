# Restoring members' short mail needs many times the disk that the guide says

**Open.** Found by an independent tester (a model) in 0.7.0.

**Promise.** "Restoring needs twice the backup's size in free disk" (docs/members.md).

**How it shows.** A backup of 3,000 short notes has 1.1 MiB. With 19 MiB free, `restore` fails with a bare "No space left on device", after the guide has had every member stopped. 0.6.0 fails the script too.

**Cause.** A backup has neither padding nor the parity of short mail. `unpack` gives each body whole blocks and its parity, 8 KiB at least, and `rekey` copies them all.

**Fix to try.** Unpack a backup that will be rebuilt without padding, and have `backup` and a failed `restore` say how much room it takes.

**Test.** `backups/restore_needs_more_disk_than_told.py`
