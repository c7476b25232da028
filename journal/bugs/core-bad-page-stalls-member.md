# A member whose bad page is reached by a request waits for ever

**Found by.** An independent tester (a model).

**How it showed.** One page of the index of keys was bad. A keyed send reached it, and that member stayed out of the view, also after a restart.

**Cause.** SQLite reports a bad page as it does a read error that passes, so the member tried again without end. Its own check runs only while it serves.

**Fix.** After 20 s such an error in a client's request [counts as damage](core-repeat-kills-all-members.md), so the member is outvoted and copies afresh.
**Still open:** a bad page that only the office's own commands reach holds the member up as before, until it is started without its `data`. It has no test yet.

**Test.** `tests/bugs/members/bad_page_stalls_member.py`.

**Cost.** Read errors that last over 20 s can cost a copy of the database.
