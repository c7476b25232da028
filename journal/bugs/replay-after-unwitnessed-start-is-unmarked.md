# A lying mailbox's replay is not marked after a rollback that no relay remembers

**Open.** Found by the developers (models), by reading, when they added [unwitnessed starts](../unwitnessed.md). The simulator then showed it.

**Cause.** Mail is marked only when both ends of a leg are in doubt, so the mark rests on the mailbox's word.

**Built, and undone.** The recipient marked sealed mail that was sent before an unwitnessed start of its own. That took 25 lines, and passed the test below.
But `mail_that_a_mailbox_takes_after_its_recipients_power_cut_is_not_marked` then failed: such a start is unwitnessed too, and the recipient sees the same in both cases.
An office whose shifts end in power cuts, or that is off for a long weekend, would get all its held mail marked.

**Left to try.** The sender may know: it has the receipt, if the mailbox passed that on. Asking it first would delay held mail by two shifts.

**Test.** `a_replay_after_a_rollback_that_no_relay_remembers_is_marked` is expected to fail.
