# Rejected mail stayed `delivered` behind much kept mail

**Found by.** An independent tester (a model).

**How it showed.** 39 of 60 rejected notes still read `delivered` a minute after a line came back.

**Cause.** The first queues took all of each answer's room. Each later one got one range, which had no room for a text.

**Fix.** Acks have no texts, and the next page begins with the first queue that an answer did not finish.

**Tests.** `states/rejection_never_reaches_sender.py`, and the sweep `sim/full_tables.rs`.
