# After a disk had been full, one bad sector stopped the whole inbox

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The inbox gave 500 for good, and the message was never fetched again.

**Cause.** [Our own fix](tools-8-disk-outage-fails-mail.md). A sector counts as bad only while another read works. The two that were tried are the ends of
`bodies`. One was the bad sector and the other a hole, so the whole disk counted as away.

**Fix.** The file `commits` is tried too. It always has data on the same disk.

**Test.** `tests/bugs/damage/bad_sector_beside_holes.py`.

**Cost.** None.

**Tried on paper.** The last block that has data fails when the bad block is the only one. Opening `store.db` would drop SQLite's lock when it is closed.
