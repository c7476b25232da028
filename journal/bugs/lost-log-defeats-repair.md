# A lost log left no safe way on

Known from earlier work, listed again by an independent tester (a model), and fixed.

With `store.db-wal` deleted or emptied, a start and `repair` refused. The advice was to delete `commits`, after which accepted mail gave 404.

**Cause.** Up to nine commits lay only in the log, for any length of time, and `repair` had no way past them.

**Fix.** A stop copies the log into the database, as does a running office within 5 s. `repair --lose-mail` goes on without what is gone, counts it, and has it read `corrupt`. See [what a repair gives up](../what-repair-gives-up.md).

**Test.** `damage/lost_log_stops_office.py`
