# After a failed sync a member answers from older pages

**Found by** an independent tester (a model).

**How it showed.** One sync of `store.db-wal` failed, and its pages were dropped. Until the member had stopped, it gave 404 for accepted mail, listed collected mail, and took a revoked token.

**Cause.** A member reads commits before they are synced. The log's file is used again from its start, so a dropped frame read as the older one beneath it, whose checksum is good.

**Fix.** The process remembers the checksum of each frame that it writes (`database/pages/written.rs`), and any other page there is damage. See [the decision](../one-members-damage.md).

**Test.** `members/failed_sync_gives_stale_answers.py`.
