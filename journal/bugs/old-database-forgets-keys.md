# An old `store.db` that is put back starts, and forgets keys

Seen once by an independent tester (a model) in 0.7.0, and reproduced by a developer (a model).

**How it showed.** An old `store.db` lies under the newer log. The office logs a repair and starts. All 300 sends since that copy are new messages when they are repeated under their keys.

**Cause.** The log has the latest totals, so the count of commits fits. `versions` shows that pages are old, and the start repairs the database. That copy trusts every sealed row, so only a count of live rows could stop it. An earlier script added a draft, which changes such a count, and so showed nothing. It is the same bug as [more dropped writes than the parity mends](dropped-write-takes-rows-back.md).

**Fix.** Neither a start nor plain `repair` copies a database that still has old pages after mending, so those read as damaged. `repair --lose-mail` keeps their rows, says so, and goes on as after a restore.

**The first fix** refused the start outright, and `key adopt` too. An independent tester (a model) showed that a successor then had no way on, since it cannot run `repair` first. So a successor copies them, as it goes on as after a restore anyway, and a start tries the database as it is.

**Tests.** `backups/old_database_forgets_keys.py` and `dropped_writes_beyond_the_parity_take_no_row_back`.

**Cost.** Such an office can refuse sends until its operator repairs it, even if the old pages were only an index's. Each repair reads the database once more.

**Left.** Only the pages in `versions` are known to be old: up to 65,536, and none if that file is lost or cut. The repair mixes old pages with the log's, so a few settled messages that the old copy had can read `corrupt`.
If the old copy had queued mail, `repair --lose-mail` mostly fails with "too many rows", and `key adopt` fails in about one run of six. Both did so before the fix: `backups/old_database_cannot_be_repaired.py` and `backups/adopt_refuses_old_pages.py`. [Both are fixed since](old-database-is-merged-with-a-newer-log.md), and [a lost `versions`](../one-log.md) hides nothing.
