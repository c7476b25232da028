# A flipped bit in an index made a repeated send arrive twice

**Found by.** A review of the documents against the promises.

**How it showed.** The documents admitted it for an office of one machine.

**Cause.** SQLite's indexes have no checksum, and a key that the index misses seems free.

**Fix.** Idempotency keys have two indexes, and each lookup asks both.

**Test.** `a_flipped_bit_in_an_index_hides_no_idempotency_key` in `store/tests/damage.rs`.

**Cost.** One more index entry for each keyed send. The first start after the upgrade builds the index, and needs disk for it.

**What we got wrong, and what is left.** Checking the index each minute, as members do, leaves that minute open, since no second replica
outvotes the answer. A flipped bit in the history's index can still hide a settled message from a search, as
`tests/bugs/known/flipped_history_index.py` shows. A second index would find it, for about 20 bytes a message and a long upgrade at a hub. We
have not tried that. Searching the blocks after each miss would let one stale id cost a hub minutes.
