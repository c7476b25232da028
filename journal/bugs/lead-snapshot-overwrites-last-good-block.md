# A member that copied afresh could overwrite the last sound block of history

**Found by.** An independent tester (a model), as a lead.

**How it showed.** In a test of the store: source and taker had different damaged blocks, and the taker ended with the source's damage. With a bad block at each of three members, they would end with one that none had whole.

**Cause.** A snapshot replaced the whole database, and its source is chosen in turn.

**Fix.** The taker checks each block that comes, and keeps its own where that one is damaged and its own is sound.

**Test.** `a_snapshots_taker_keeps_its_own_block_of_the_history_where_a_damaged_one_comes`.

**Cost.** A snapshot's history is read once more.

**Weighed.** Choosing a source without damage leaves three damaged members as they are for ever, and an outvoted member has no choice.

**What is left.** A block whose messages one of the two has yet to pack is taken as it comes: the two may hold different messages, and a swap could hide some.
`a_snapshots_taker_keeps_its_own_block_though_one_of_its_messages_is_unsettled` is expected to fail.
