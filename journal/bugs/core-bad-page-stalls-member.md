# A member whose bad page is reached by a request waits for ever

**Found by.** An independent tester (a model).

**How it showed.** One page of the index of keys was bad. A keyed send reached it, and that member stayed out of the view, also after a restart.

**Cause.** SQLite reports a bad page as it does a read error that passes, so the member tried again without end. Its own check runs only while it serves.

**Fix.** After 20 s the member [gives up, and copies afresh](lead-bad-page-of-own-commands.md). Our first fix made the error the request's outcome, which [a replay could undo](record3-2-replay-takes-a-refused-send.md).

**Test.** `tests/bugs/members/bad_page_stalls_member.py`.

**Cost.** Read errors that last over 20 s can cost a copy of the database.
