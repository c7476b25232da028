# `restore` took a backup that was altered without any key

Found by an independent tester (a model), and fixed.

An older backup's inbox was put into the newest. Collected mail came back, and unread mail was gone.

**Cause.** Each row was sealed, but the digest over them all had no key.

**Fix.** A backup ends with that digest, sealed. See [what a restore trusts](../what-a-restore-trusts.md).

**Test.** `backups/altered_backup_is_restored.py`, which now also strips the seal and lowers the format number
