# A rollback could pass with no warning

**Found by.** The project's own documents.

**How it showed.** A recipient warned of its rollback only when a sender's offer showed it. In queues that a watermark may cover, no offer can.

**Cause.** Only peers could tell a store that it had gone back.

**Fix.** A store whose relays [have seen a later start](known-14-mailbox-replays-after-rollback.md) warns `store_rolled_back`, whatever its queues.

**Test.** The simulator's `held_mail::relays_tell_a_recipient_of_its_rollback_so_that_it_opens_no_parcel_twice`.

**Cost.** None. A rollback that the relays miss can still pass with no warning.
