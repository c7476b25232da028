# A sender's snapshot of its last run went unnoticed, and its audit passed without the lost ledgers

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A running office was snapshotted, sent 20 messages, and was put back. It gave no warning, and `audit check` passed an export that had none of their ledgers.

**Cause.** Relays were told only of [deliveries](known-14-mailbox-replays-after-rollback.md#a-snapshot-of-the-very-last-run).

**Fix.** They are told of accepted mail in the same way.

**Test.** The simulator's `relays_tell_a_sender_of_a_rollback_within_its_last_run`, which was seen to fail without it. The tester's script passes too.

**Cost.** About 3 KB on the uplink for each 30 s in which mail is sent, unless some arrives too. That took the simulator's 1,000 absent recipients past their twentieth of a thin uplink, so the news is now paid for from the allowance for probes.

**What is left.** It missed [the sending of queued mail](marks-2-queued-mail-hides-a-rollback.md), and [offline sends](marks-1-offline-sends-hide-a-rollback.md) hid it. Both have been fixed since.
