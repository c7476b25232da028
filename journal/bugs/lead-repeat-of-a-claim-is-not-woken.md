# A claim's repeat waited to its end though the first try had its leases

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** A repeat came while the first try was still being granted. It got its mail only when its `wait_s` was over.

**Cause.** Waiting claims were woken only by a queue that became free.

**Fix.** The grant of a keyed claim wakes them too.

**Test.** `a_repeat_that_waits_is_woken_by_the_grant_of_its_first_try`.

**Cost.** Each waiting claim looks once more for each keyed claim.

**Wrong guess.** The lead also said that the guide lacks a claim's `Idempotency-Key`. It has it.
