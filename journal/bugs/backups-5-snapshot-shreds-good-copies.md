# A snapshot shredded its taker's good copies

**Found by.** An independent tester (a model).

**How it showed.** Two of four members were away until the log was purged, and came back with sound disks. 14 of 96 accepted messages failed
as `corrupt`.

**Cause.** Rows from before adoption name offsets in their own member's file. A snapshot that had any brought a whole file of bodies, which
replaced the taker's with every copy that the catalog listed there.

**Fix.** A taker's file is never replaced, unless it is empty. `store/snapshot.rs` adds the content that came at its end, or keeps the
taker's own copy, and rewrites the rows to match. Only then does the new database get its name. The thread that writes and erases copies is
paused from then until it has the new database, since it would take the added bytes for free space.

**Test.** `a_snapshot_with_unadopted_content_leaves_every_byte_of_its_takers_file` in `store/tests/replacing.rs`;
`tests/bugs/backups/snapshot_shreds_good_copies.py`.

**Cost.** A taker that has a file needs room for the unadopted content twice while it takes the snapshot.

**What we got wrong, and what is left.** Sending no unadopted content at all is simpler, but a new member could then read none of the old
mail until it had been adopted. A snapshot whose last sync failed also left a named database, for which the next one would have shredded the
open store: it is now abandoned.
