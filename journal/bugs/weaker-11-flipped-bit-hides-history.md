# A flipped bit in the history's index hid settled messages

**Found by.** Looking for [the same mistake](weaker-11-flipped-bit-hides-a-key.md) elsewhere.

**How it showed.** Up to 128 collected messages gave 404, and were missing from a list by recipient. A user might have sent them again.

**Cause.** `history_index` and `runs` have no checksums, and a miss was believed. So was an index that led to no block.

**Fix.** Triggers keep a second copy of each, and a miss is believed only of both. A block that an index names and that cannot have expired
reads as damaged. A restore makes the indexes again from the blocks, since a backup carries only one copy.

**Test.** `tests/bugs/damage/flipped_history_index.py`, and in `store/tests/damage.rs`
`no_flipped_bit_in_an_index_of_the_history_hides_a_message_or_gets_into_a_restore` and `a_block_of_history_under_the_wrong_number_reads_as_damaged`.

**Cost.** A hub's history takes 173 bytes a message, where it took 157. The upgrade copies the index, and a restore decodes every block.

**Tried on paper.** A second SQLite index: it refuses to delete a row whose entry it misses, so one flipped bit would stop all expiry. Searching the
blocks after a miss would let one stale id cost a hub minutes. A trigger after an update of `runs` would copy a flipped value, so it runs before the insert.

**What is left.** A member's snapshot carries the first copy as it is into both. A list by state still trusts one small SQLite index.

**Test of what is left.** `no_flipped_bit_hides_mail_from_a_list_by_state` is expected to fail. No fix was tried.
