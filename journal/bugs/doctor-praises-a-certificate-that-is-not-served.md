# `sudo doctor` praises a renewed certificate while the office serves the expired one

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "replace the two files: the next connection uses them" (docs/api.md). "Run commands as root or as the folder's user", "systemd gives a folder to its unit's user at each start", and `certificate_expired` and `wrong_owner` (docs/operations.md).

**Trigger.** Plain use. Root renews the pair with `install`, so the new key is root's with mode 0600.

**How it shows.** The office keeps the old certificate, which then expires. `doctor` exits 0 with "its certificate matches its key, and lasts until" the new date. After the next restart the office does not start at all. 3 of 3 runs. Control (new files given to `splitmesh`) passes.

**Cause.** `machine::tls` (`src/inspect/doctor/machine.rs`) reads the files with the caller's rights, and never asks what is served. `check_access_of` leaves both files out. And `StateDirectory=` changes owners only if the top folder's is wrong, so it does not mend a file inside.

**Fix.** The status has `certificate_error`, which says why the office cannot serve its files as they are, and `doctor` goes by that. To judge the files' modes from outside would have been wrong for a key that a group opens.

**Test.** `doctor_praises_a_certificate_that_is_not_served.py`.
