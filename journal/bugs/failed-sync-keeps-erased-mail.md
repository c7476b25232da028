# One failed sync left collected mail on a member's disk

Found by an independent tester (a model), and fixed.

20 s later the member still had 250 of the message's 257 blocks.

**Cause.** Blocks counted as erased once the zeros were written, and a failed sync dropped those.

**Fix.** After a failed sync all free space is zeroed again, at a plain office too. The last round of erasing now ends with a sync, or an idle office would never hear of the failure.

**Test.** `erasing/failed_sync_keeps_erased_mail.py`. It now arms the failure before the collect, since the zeros are synced at once. It also gives every member the 20 s: it had waited for the first alone, and so once failed on another within 18 s of its own start. No test has the plain office's case.
