# An unreadable first block keeps a member down

**Open.** Found by the developers (models), in one of 80 cases of [the sweep](../one-members-damage.md).

**How it shows.** The first block of a member's `store.db` gives EIO. That member takes snapshots for ever, and never serves. No fix was tried.

**Cause.** Not confirmed. `refuse_if_both_may_be_in_use` in `rebuild.rs` reads the old database's header before a snapshot takes its place.

**Test.** `unreadable_first_block_keeps_member_down` is expected to fail.
