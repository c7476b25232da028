# A test collected its last message before that had arrived

**Found by.** A run of the whole CI, once.

**How it showed.** `a_member_finds_a_damaged_block_of_its_history_that_nobody_has_read_and_copies_it_afresh` waited 90 s for its last message to read `collected`, before it had damaged anything.

**Cause.** By reading: it took a 204 from `DELETE` as the sign that a message had arrived, but an id that is not in the inbox gets 204 too. It did not recur in 30 runs.

**Fix.** The test first waits until the last message reads `delivered`. We first suspected a receipt that is lost when a shard moves, which scripts with pauses and restarts did not show.

**Test.** That one.

**Cost.** None.
