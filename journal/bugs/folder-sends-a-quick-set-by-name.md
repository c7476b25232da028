# Files that a script writes one after another go in the order of their names

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "They go oldest first." (docs/applications.md)

**Trigger.** Plain use. A shell script writes `orders.csv`, `lines.csv` and then `done.flag`, with no pause.

**How it shows.** The flag came before its data in 9, 9, 10 and 10 of 10 sets. 4 of 4 runs. A Python writer did not show it on this kernel, which gives a finer time after an `fstat`.

**Cause.** `quiet_files` in src/mail/folder/outgoing.rs sorts by mtime and then by path. Files of one clock tick have the same mtime.

**Fix.** Files of one time go by inode number, which rises as files are made in a folder. inotify would be exact, but knows nothing of files that were dropped while the command was down or before a new folder was watched. The order can still be wrong within one tick of the clock, if a lower inode is freed in that tick or a file is overwritten in place.

**Test.** `folder_sends_a_quick_set_by_name.py`
