# A drop folder sent half of another user's file

**Found by.** An independent tester (a model) who followed the guide, on real processes.

**How it showed.** The folder ran without `CAP_LEASE`, as under the guide's first command. Another user's exporter paused for 70 s with its file open. The recipient got the first half.
The exporter then finished the file, by now in `sent`, so the sender's record showed a whole one.

**Cause.** Where the kernel would not say whether a file was open, a minute with no change counted as finished. The guide said so.

**Fix.** Such a file stays in `out`, and standard error names the capability. A longer wait only moves the hole, and inotify misses what was opened before the folder started.

**Test.** `tests/bugs/applications/other_users_open_file.py`.

**Cost.** Without the unit or the capability, no other user's file is sent. A file system with no leases keeps the minute, since nobody can grant anything there.
