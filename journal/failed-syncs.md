# A failed sync of the database

## The problem

After a failed sync Linux takes the pages for written, and may drop them. A study of the code found three places that assumed otherwise, and a script confirmed the first:
one failed sync after a stalled backup left 51,200 accepted messages in a store that did not start.

| place | fault |
| --- | --- |
| A partial checkpoint | SQLite counts its frames as copied with no sync. If the next sync fails, it writes only the later frames again. At a member nearly every checkpoint is partial. |
| A member's checkpoints | Their errors were dropped, by us and by SQLite's automatic checkpoint. |
| The log after a failed commit, and at a start on a full disk | It was written over itself, so a power cut could tear confirmed commits. |

## Partial checkpoints

| option | verdict |
| --- | --- |
| Restart after any failed sync | A start needs syncs that work, so an office would stop serving its inbox while the disk fails. Members do restart, since their log has unsynced commits. |
| Make no partial checkpoint | A member would never finish one beside its commits. |
| Keep the unsynced pages in memory | Up to 64 MiB at a member, and the log has them anyway. |
| **Sync each checkpoint in the VFS, and on failure set the count of copied frames to zero** | Chosen. SQLite offers no way to fail there, so the VFS writes that count in the log's index, whose layout is documented, while the checkpoint still has its locks. |

A plain office's checkpoints are mostly whole, and have one sync of `store.db` as before. A member now syncs that file twice a second, off its store's thread. We did not measure that.

## The log

SQLite pads a commit to the end of a block, and syncs in the middle of the padding's last frame. Later commits count only if the rest of that frame is on the disk, which is why the
log was written again. The VFS now holds that sync back until the frame is whole, and the rewriting has gone.

A start still copies the log to a new file, since its last commit may be only in the kernel's cache. With no room for that, it reads the log past the cache, and writes only the blocks
that differ. Those hold no confirmed commit. No test reaches a block that differs: it takes a real device that fails.

## Reasons

The VFS notes `errno` at the call that fails. It was read later, after SQLite's own rollback. A sync that is refused for lack of room now counts as that, so senders read `recipient_full`.

**Tests.** `tests/bugs/syncs/`, `refused_sync_gives_no_reason`, `a_start_on_a_full_disk_writes_nothing_over_the_log`.
