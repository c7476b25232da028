# A member whose bad page is reached by a request waits for ever

**Found by.** An independent tester (a model).

**How it showed.** One page of the index of keys was bad. A keyed send reached it, and that member stayed out of the view, also after a restart.

**Cause.** SQLite reports a bad page as it does a read error that passes, so the member tried again without end. Its own check runs only while it serves.

**Fix.** After 20 s the member [copies afresh from one that has gone on](lead-two-refuse-and-the-third-accepts.md). At first the error was the request's outcome, but [a replay could undo that](record3-2-replay-takes-a-refused-send.md), and waiting for a majority of the others instead [stopped small offices](disks-5-bad-page-stops-office.md).

**Test.** `tests/bugs/damage/bad_page_stalls_member.py`.

**Cost.** Read errors that last over 20 s can cost a copy of the database.
