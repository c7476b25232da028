# A restore erased a letter that had been put back

Found by an independent tester (a model), and fixed.

The first start erased it unread, and its sender read `rejected`.

**Cause.** The backup had the mark of its removal, whose hour had passed.

**Fix.** A plain office that finds its store old takes back all such marks before it serves. That covers a copy of `data` and `key adopt` too.

**Test.** `backups/restore_erases_letter_that_was_put_back.py`
