# A repair merged an old `store.db` with a newer log

Found by an independent tester (a model) in 0.7.0.

**How it showed.** An old `store.db` is put back by itself. `repair --lose-mail` mostly failed with "too many rows", and `key adopt` failed in about one run of six.

**Cause.** Both read the old pages through the newer WAL. The rows were then of no moment that ever was, and did not fit the totals.

**Fix.** If the database has old pages or does not read through its WAL, is sound alone, and is from before that WAL began, both set the WAL aside and repair the database alone. `commits` stays, so the lost writes are counted. Plain `repair` still refuses.
Being older than the WAL is not enough: one dropped write of the totals looks so too, and costs nothing.

**Option.** Deleting the other files works as well, and was tried by hand. It counts no loss, and a crash between two deletions would leave a successor no way on.

**Tests.** `backups/old_database_cannot_be_repaired.py`, `backups/adopt_refuses_old_pages.py` and `a_repair_goes_on_from_an_old_copy…`.

**Left.** A database with dropped writes is of no one moment, and is still merged.
