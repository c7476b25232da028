# Older mail had no parity, and a bad block was never written again

**Found by.** The developers (models), when [bodies got parity](../body-parity.md).

**How it showed.** One bad block destroyed mail that 0.6 had stored. Newer mail bore one, which stayed, so a second destroyed it however often it had been read.

**Fix.**

- A reader that has worked out a block tells the thread that gives out the file's space. That writes it if all of the ciphertext's blocks are in use and the others are unchanged.
- A plain store writes content without parity again as it opens, 4 MiB a commit. In the background, a reader could have taken moved content for damaged.
- A member's blob keeps its address, and `Report::GivenParity` replaces its copies. So no row changes, and a reader that races with it only tries again.

**Test.** `damage/bad_blocks_add_up.py`, `upgrades/power_cuts_while_mail_gets_parity.py`, `no_one_bad_block_costs_a_released_store_any_mail`, `a_bad_block_that_has_been_read_is_written_again` and `a_late_report_of_a_bad_block_changes_no_space_that_was_freed`.

**Cost.** The first start after the upgrade reads and writes all stored mail, and members send theirs to each other once. Neither was timed.

**Left.** Without [ample room](parity-takes-the-room-for-mail.md), old mail waits for its parity: until the next start, at a plain office. That does not read its bodies unasked, nor a parity that it does not need.
