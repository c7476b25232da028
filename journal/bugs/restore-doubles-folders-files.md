# After a restore, the drop folder hands files to the importer a second time, with no mark

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Each file appears whole and once." (docs/applications.md) After a restore, mail may come again only "under the same id, marked `redelivered`". (docs/operations.md)

**Trigger.** An ordinary fault. The recipient is restored from a backup that was taken while the files were in its inbox.

**How it shows.** `payment-1.csv` to `payment-3.csv` each appeared twice in `in/OFFICE`, under their plain names. The importer sees neither an id nor a mark. 4 of 4 runs.

**Cause.** `save_all` in src/mail/folder/incoming.rs forgets an id as soon as it is collected, and `save` ignores `entry.redelivered`.

**Fix.** The folder keeps the id of every file that it has handed over, in 256 lists under `.handed`, and collects a repeat without saving it. It asks of every message, marked or not. A tray for `redelivered` mail was dropped, since a crash also marks mail that nobody has seen. So was a mark kept for each file, which costs an inode each, and any expiry, since a backup can be of any age.

**Test.** `restore_doubles_folders_files.py`

**Cost.** One sync and about 30 bytes for each file, for good. Files that 0.6 handed over are on no list.
