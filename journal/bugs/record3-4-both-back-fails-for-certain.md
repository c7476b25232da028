# A collected message failed for certain after both offices lost their disks

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A backup held a message that was not yet keyed. It was collected, both disks were lost, and the backup was restored after its deadline. It read `failed`, with no `maybe_delivered`.

**Cause, fix and cost.** Those of [the same answer for superseded mail](lead-superseded-mail-was-collected.md): the restored row denied that it had left.

**Test.** `tests/bugs/rollbacks/both_back_fails_for_certain.py`.
