# Expired hashes and forgotten history stayed on the disk

Found by an independent tester (a model), and fixed.

`store.db` still had 879 of 1,000 expired keys, and its log 852.

**Cause.** SQLite's `secure_delete` was on only while a database was made. The log's file keeps the pages of earlier logs beyond its end.

**Fix.** It is on for every connection. Within 30 s of such an erasure, and at a stop, the log is started afresh and the rest of its file is zeroed. A reader that holds the log, such as a backup, delays that. It costs a write of each freed page, and three empty commits and a checkpoint for each wipe. That was not timed. The upgrade copies the database, which drops what earlier versions left.

**Test.** `erasing/expired_key_hashes_stay_on_disk.py`
