# A bad frame in a member's `store.db-wal` mixes two states of its database

**Found by.** [Lockstep](../lockstep.md), in one seed of about 300.

**How it showed.** A bit flipped in the log of a member's database, and the member restarted. It repaired an index, started, refused repeats with "the message of an idempotency key is missing",
and was outvoted. Every page had a good checksum. Had only a row of history been wrong, no digest would have shown it.

**Cause.** SQLite takes the first bad frame for the end of the log, and lays the frames before it over the database. A checkpoint had already copied later pages there.
A plain office finds this out from the file `commits`. A member never wrote that, since it may rightly lose its last commits in a power cut.

**Fix.** A member counts the commits that it has synced. A start that finds fewer is damaged, and copies afresh. That is one more small sync twice a second, off the store's thread.

**Weighed.** Comparing the totals in `store.db` alone with those under the log needs no file, but a partial checkpoint never copies the totals' page.
Looking for a frame past the bad one that equals the database's page could take a mere power cut for damage, at all members at once.

**A first fix fell short.** A checkpoint could still copy commits that were made since the count. A reviewer (a model) pointed out that a read which stays open at the count holds it back.

**Test.** `a_bad_frame_in_a_members_log_is_damage_if_it_was_synced_and_else_a_power_cut`.
