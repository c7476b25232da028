# A backup that is stopped leaves a hidden file for good

**Found by.** An independent tester (a model).

**Promise.** None outright. It wastes disk, and keeps encrypted mail after the visible backups have been deleted.

**How it shows.** `backup` gets SIGTERM. All that it had written stays as `.splitmesh-XXXXXX` beside the file that was asked for, and later backups leave it there.

**Cause.** Only `Drop` deletes a draft, and `erase_abandoned_drafts` is called for a node's folder alone.

**Fix.** `backup` first erases the abandoned drafts in the folder of `--out`. A draft that is being written is locked, and stays.

**Left.** The last one stays until the next backup to that folder.

**Test.** `stopped_backups_fill_the_disk`.
