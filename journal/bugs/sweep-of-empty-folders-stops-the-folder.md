# A clean-up of empty folders stops the drop folder both ways, and it runs on

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** The folder sends and saves, and "says why one waits". (docs/applications.md)

**Trigger.** Plain use. `find drop -mindepth 1 -type d -empty -delete` while it is idle.

**How it shows.** Nothing moves for 40 s, with only "No such file or directory". It does not end, so its unit would not restart it. Nothing is lost. 3 of 3 runs.

**Cause.** Only `lay_out` in src/mail/folder.rs makes `sending` and `.arriving`, and the lock is on the latter.

**Fix.** Each round lays the folder out, and the lock is on a file that is not empty.

**Test.** `sweep_of_empty_folders_stops_the_folder.py`
