# A member's replay accepted a send that it had refused

**Found by.** An independent tester (a model), on real processes. It came from our fix for [a bad page that a request reaches](core-bad-page-stalls-member.md).

**How it showed.** A page gave read errors for over 20 s, so a send got 500. The page then read again, two more sends were accepted, and the power failed. After the start
every later id had shifted by one: a send read `collected` and never arrived, and another came twice.

**Cause.** The outcome of an entry depended on the disk and a clock, and was confirmed before the database was synced. The replay read the page, and accepted the send.

**Fix.** A batch that met damage is synced before it is matched.

**Test.** `tests/bugs/damage/replay_takes_a_refused_send.py`.

**Cost.** One sync for each batch that meets damage.

**Tried.** We also let a read error become an outcome only at a member that has no other. With three, two could agree on it, one of them lose its disk, and the third
replay the entry without it. That rule [stopped offices for good](disks-5-bad-page-stops-office.md), and was undone. That case now has [a fix of its own](lead-two-refuse-and-the-third-accepts.md).
