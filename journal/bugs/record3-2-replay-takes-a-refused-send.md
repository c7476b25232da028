# A member's replay accepted a send that it had refused

**Found by.** An independent tester (a model), on real processes. It came from our fix for [a bad page that a request reaches](core-bad-page-stalls-member.md).

**How it showed.** A page gave read errors for over 20 s, so a send got 500. The page then read again, two more sends were accepted, and the power failed. After the start
every later id had shifted by one: a send read `collected` and never arrived, and another came twice.

**Cause.** The outcome of an entry depended on the disk and a clock, and was confirmed before the database was synced. The replay read the page, and accepted the send.

**Fix.** A batch that met damage is synced before it is matched. And a read error becomes an outcome only at a member that has no other. With three, two could
agree on it, one of them lose its disk, and the third replay the entry without it. Those [wait, and copy afresh](lead-bad-page-of-own-commands.md).

**Test.** `tests/bugs/record3/replay_takes_a_refused_send.py`. Its variant with three members is gone, since they no longer give the read up.

**Cost.** One sync for each batch that meets damage. Three members that cannot read the same page wait until one can.
