# `sudo splitmesh doctor` never found `wrong_owner`

**Found by.** An independent tester (a model).

**How it showed.** It said that the files could be read, though the service could not start.

**Cause.** It tested its own access, and root has all.

**Fix.** As root, and with the node stopped, it judges each file for the folder's owner.

**Test.** `tests/bugs/operators/sudo_doctor_misses_wrong_owner.py`.

**Cost.** A stopped node that is meant to run as root in another user's folder is reported too.
