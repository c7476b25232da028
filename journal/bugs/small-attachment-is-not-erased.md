# An attached file of up to 24 bytes was not erased

Found by an independent tester (a model), and fixed.

All five such files of an erased letter stayed in `store.db`.

**Cause.** Any short document was taken for a mark, and put in its row. At members it so entered the group's log too.

**Fix.** A file's chunks lie in `bodies`, whatever their length.

**Test.** `erasing/small_attachment_is_not_erased.py`
