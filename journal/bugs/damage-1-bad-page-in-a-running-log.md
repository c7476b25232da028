# A lone office confirms mail behind a bad page of its log

**Found by.** An independent tester (a model), on real processes, before 0.6 was released.

**How it showed.** One bit flipped in `store.db-wal` under a running office. It logged the bad page, and went on to accept 300 of 300 messages. After the restart
that `doctor` advises, all of those were gone. Each of five runs ended with a store that `repair --lose-mail` refused, and that did not open with `commits` deleted.

**Cause.** Each checkpoint copied the pages with lower numbers, met the bad one, and failed. A plain office ignores that error, so its log only grew. A start has to find the log's
end again, and SQLite takes the first bad frame for it. It then laid the log's beginning over a database that had some pages of its end.

**Fix.** When a plain office's checkpoint meets damage, a connection that checks nothing moves the whole log into the database and empties it. The page keeps its bad checksum,
and is then like any other bad page. An office that has met damage does the same as it stops, unless the page holds the totals or records, which no repair replaces.

**Test.** `tests/bugs/damage/bad_page_in_a_running_log.py`. A test of the store had demanded that such a page is never copied, which is what lost the mail. It now demands that of a
member's checkpoint and of a stop, and that the page still reads as damaged once it has been copied.

**What is left.** Damage that no read has met before the office stops, or that a crash follows at once, still costs the log from there on, as docs/store.md says. That is up to nine commits, or
more during a backup. A start could go on past a bad frame, since the later ones chain from its stored sum. We did not try a sector of the log that cannot be read at all.
