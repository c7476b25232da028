# A failed `sudo splitmesh restore` left `data` to root

**Found by.** An independent tester (a model), from reading.

**How it showed.** After a backup under another key had been refused, the service's user could not write to `data`.

**Cause.** The files were given to the folder's owner after a success, and later after most failures, but not after that one.

**Fix.** They are given whatever the outcome, also by `key adopt`.

**Test.** `tests/bugs/backups/failed_sudo_restore.py`.

**Cost.** None.
