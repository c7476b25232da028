# A backlog that was rejected stopped all mail from its sender for good

**Found by.** An independent tester (a model).

**How it showed.** 4,096 queues were cleared by rejecting them. The next urgent note read `sending` for ever, also after both had restarted.

**Cause.** A cursor with texts could not be forgotten. Only an offer of that very queue said that they had been heard, and a queue that has settled is offered no more.

**Fix.** Texts are [shared, and confirmed by their sender](../rejections-as-mail.md), whether or not the queue is left. A table that uncollected mail has filled now shows as `recipient_full`, and keeps room for urgent mail and parcels.

**Tests.** `states/rejected_backlog_stops_its_sender_for_good.py`, and the sweep `sim/full_tables.rs`.
