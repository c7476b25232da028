# An upload kept its file's name after the file was collected

**Found by.** An independent tester (a model). After `mixed_check.py` had collected all mail, each sender's `bodies` still had about 100 bytes for each tus upload.

**How it showed.** For a day after its acceptance, the sender kept an upload's file name, subject and idempotency key, and `HEAD` gave the first two.
[The store's guide](../../docs/store.md#what-is-erased-and-when) says that those go with the message, and that only a hash of the key stays. A cancel did not erase them either.

**Cause.** The upload's label stayed for as long as its row, which lets `HEAD` give `Message-Id`.

**Fix.** The acceptance erases the label with the pieces. The row has all that `HEAD` then needs.

**Cost.** tus says that `HEAD` repeats `Upload-Metadata`, and a finished upload no longer does. To keep it until the collection, every path that erases a message would have to find its upload.

**Test.** `tests/bugs/files/upload_keeps_its_file_name.py`.
