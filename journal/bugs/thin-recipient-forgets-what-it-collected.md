# Collected mail read `unconfirmed` behind a thin recipient with a full table

Found by the developers (models), in 2 of the 160 cases of [the sweep](../full-tables.md), which once passed whole. Seen only in the simulator.

**How it showed.** The table is shrunk to 48 cursors, and the recipient's uplink has 56 kbit/s. It collects 160 notes. Five ended as `DeliveredAndForgotten` at the sender, not `Collected`.

**Cause.** A full table forgot a cursor once its news had been sent, heard or not. Here three receipts left together, and the sender took no notice of the second: it drops one that is overtaken.
An offer that lists all queues protects those that are unsettled, but a thin link's offers list only a page. So the flaw is as old as the pages, and the sweep had passed by its timing. We did not look for the change that moved that.

**Fix.** On the direct route a cursor goes only once an offer whose page covers it has left it out. That also holds after a restart, which loses the news.

**Test.** `a_thin_recipient_with_a_full_table_tells_of_all_that_it_collected`. The whole sweep passes again. Its twelve cases of a thin recipient with a small table failed on 2 of 12 seeds without the fix, and on none with it.

**Cost.** One pass over a sender's cursors for each offer. In a full table, collected cursors stay until the pages come round to them. They use the room of those that are too young to go, and new queues wait only if that fills too.
By mailbox nothing shows that a receipt was heard, as before.
