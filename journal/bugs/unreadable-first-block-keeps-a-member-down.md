# An unreadable first block keeps a member down

**Fixed.** Found by the developers (models), in one of 80 cases of [the sweep](../one-members-damage.md).

**How it shows.** The first block of a member's `store.db` gives EIO. That member takes snapshots for ever, and never serves.

**Cause.** `refuse_if_both_may_be_in_use` in `rebuild.rs` reads the old database's header before a snapshot takes its place.

**Fix.** That check is for unencrypted stores, which no member ever had, so a folder with a members' log skips it. A first try skipped it if the new copy had no file of bodies. It failed: a member with no bodies of its own takes the snapshot's file.

**Test.** `unreadable_first_block_keeps_member_down`.

**Cost.** None.
