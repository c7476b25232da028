# A merger or a tighter policy lost mail of which the sender had a good copy

**Found by.** An independent tester (a model).

**How it showed.** The policy was raised by one spy while 20 notes were delivered and uncollected. Their recipient then lost its disk. None came again, and all read `lost_by_recipient`. A file with one bad bit was not healed, and its sender erased its sound copy.

**Cause.** A plan sets `z` to exactly the worst coalition, so nearly every stored ledger fails tighter rules. The sender gave up a message whose ledger failed.

**Fix.** [One rule](../only-a-bad-body-fails.md): it is rescued under a new key and ledger.

**Test.** `policy/tighter_policy_loses_delivered_mail.py`, `policy/tighter_policy_loses_a_damaged_file.py`, and the simulator's `a_ledger_that_a_merger_breaks_sends_nothing_more_and_its_message_is_rescued`.
