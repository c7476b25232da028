# A repaired lone member does not start without room for a copy of all its mail

**Fixed.** Found by an independent tester (a model). Before `f7fbb5d2`, `repair` refused such a store.

**Promise.** "Rebuilding needs as much free disk as `store.db` takes", and the office goes on "with the mail that it has" (docs/store.md).

**Trigger.** A lone member loses records beyond the parity. Its mail takes more than its disk has free.

**How it shows.** `repair --lose-mail` exits 0. The office then exits at its start for lack of room, so nobody can collect mail to make some. A larger disk is needed.

**Cause.** `Store::open` (crates/store/src/recover.rs) turns a member's store into a plain one by `rekey`, which copies every body.

**Fix.** The pass that [gives older mail its parity](bad-blocks-add-up.md) also moves the catalog's blobs into plain rows, within the same file. Each commit frees what the next writes over. So a members' backup also restores without room for a second copy. The store keeps its key.

**Test.** `damage/repaired_lone_member_needs_twice_its_disk.py`
