# After a restore, the drop folder hands files to the importer a second time, with no mark

**Open.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Each file appears whole and once." (docs/applications.md) After a restore, mail may come again only "under the same id, marked `redelivered`". (docs/operations.md)

**Trigger.** An ordinary fault. The recipient is restored from a backup that was taken while the files were in its inbox.

**How it shows.** `payment-1.csv` to `payment-3.csv` each appeared twice in `in/OFFICE`, under their plain names. The importer sees neither an id nor a mark. 4 of 4 runs.

**Cause.** `save_all` in src/mail/folder/incoming.rs forgets an id as soon as it is collected, and `save` ignores `entry.redelivered`.

**Fix to try.** Keep the ids that were handed over in the drop folder, for as long as a backup may be old. Or put a `redelivered` message in a tray of its own.

**Test.** `restore_doubles_folders_files.py`
