# One conversation that met shared damage starved the others of its shard

**Found by.** An independent tester (a model), by reading. It came from [an earlier fix](lead-failed-command-ends-all-members.md), whose test had its two peers in different shards.

**How it showed.** One sender's delivery failed at every member, about 40 times a second. No message from the office 64 ids further on arrived in 40 s, and no large one to it.

**Cause.** Each failure gives the whole shard a new term, which drops all that its conversations have under way. The failing one was taken up again at once.

**Fix.** Its owner leaves it alone for 2 s, and twice as long after each failure, up to an hour. That is one member's own matter, so nothing in the log changes.

**Test.** `tests/bugs/members/failing_conversation_starves_its_shard.py` failed on the code before. The fault is planted.

**Cost.** Once the damage is gone, that peer's mail waits out the pause, or a restart. The shard still starts over at each try.

**Weighed.** A term for each peer would spare the shard altogether. But it would have to be stored, in a record that 0.4's stores have too.
