# A bad page that only the office's own commands reach kept a member out

**Found by.** An independent tester (a model), by reading.

**How it showed.** One member's list of free pages led to a bad page. The next delivery reached it, and the member tried that batch for ever, also after a restart.

**Cause.** SQLite reports a bad page as it does a read error that passes. Only a client's request ever gave up, and a member checks its own database only while it serves.

**Fix.** After 20 s, and once the other voters have gone on without it, the member leaves the batch out and answers with digests that no other has. It is then outvoted and takes
a snapshot, as after any other damage. Its database stays until that has come. If all have the error, none gives up.

**Test.** `tests/bugs/damage/bad_free_page_stalls_member.py`.

**Cost.** Read errors that last over 20 s at one member cost it a copy of the database.

**Tried.** A bad page of the inbox's index does not show it: a start finds that, and a running member had the page in its cache.

**Where the others had no majority without it**, as in an office of two, it still tried for ever. It now gives up as soon as [one voter has gone on and none is silent](lead-two-refuse-and-the-third-accepts.md).
`tests/bugs/damage/own_commands_meet_a_bad_page.py` failed on the code before. Where no voter can read on, a conversation's command is passed over as a client's request is. A page that every write reaches, at every member, still stops the office: there is no
sound database to copy, and nothing could be stored.

`tests/bugs/damage/every_write_meets_a_bad_page.py` shows that, and is expected to fail.

**To try.** In that script every row is sound, so a start could copy the database, as a plain office's does for a bad page of its history. Only a check of the whole file finds a bad list of free pages. It was not built, and would not mend a page of live rows.
