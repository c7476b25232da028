# A flipped bit in an index made a repeated send arrive twice

**Found by.** A review of the documents against the promises.

**How it showed.** The documents admitted it for an office of one machine.

**Cause.** SQLite's indexes have no checksum, and a key that the index misses seems free.

**Fix.** Idempotency keys have two indexes, and each lookup asks both.

**Test.** `a_flipped_bit_in_an_index_hides_no_idempotency_key` in `store/tests/damage.rs`.

**Cost.** One more index entry for each keyed send. The first start after the upgrade builds the index, and needs disk for it.

**What we got wrong, and what is left.** Checking the index each minute, as members do, leaves that minute open, since no second replica
outvotes the answer. The history's index had [the same fault](weaker-11-flipped-bit-hides-history.md).
