# A member with an empty outbox says that it is full

**Found by.** An independent tester (a model), under random load.

**How it showed.** Two members showed `outbox_full` and `can_send: false` with nothing in the outbox.

**Cause.** A refusal counted for a minute, unless that same process accepted a send. Behind a load balancer the next send goes to another member.

**Fix.** A refusal also ends once half of the messages that were in the outbox then have gone.

**Test.** `tests/bugs/room/empty_outbox_reads_full.py`.

**Cost.** None.
