# Starts with no link hid a rollback from the relays

**Found by.** An independent tester (a model), who saw it once. A script confirmed it.

**How it showed.** A store was put back, and started twice before it had a link. It gave no `store_rolled_back`.

**Cause.** Relays compared only the starts' numbers, and those had caught up.

**Fix.** A relay also keeps the start's incarnation, and names it to the next. If the store has another under that number, in the same epoch, that relay is a witness.

**Test.** `tests/bugs/rollbacks/offline_start_hides_a_rollback.py`, which was marked as failing, and the simulator's `starts_with_no_link_hide_no_rollback_from_the_relays`.

**Cost.** About 40 bytes on each link at a start. It covers 256 starts in a row with no link.
