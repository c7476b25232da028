# Collected mail reads `unconfirmed` behind a thin recipient with a full table

**Open.** Found by the developers (models), in 2 of the 160 cases of [the sweep](../full-tables.md), which once passed whole. Seen only in the simulator.

**How it showed.** The table is shrunk to 48 cursors, and the recipient's uplink has 56 kbit/s. It collects 160 notes. The first ends as `DeliveredAndForgotten` at the sender, not `Collected`. The cases that reject pass.

**Cause.** Not traced, and no fix was attempted.

**Test.** `a_thin_recipient_with_a_full_table_tells_of_all_that_it_collected`, which is expected to fail.
