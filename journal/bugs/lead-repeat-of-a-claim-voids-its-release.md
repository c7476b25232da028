# A claim's repeat made its release do nothing

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** A repeat reached the office after the worker had its answer. The release gave 204, and the mail waited out its lease.

**Cause.** A claim's id was its leases' version, which each repeat must change.

**Fix.** A repeat changes only the lowest four bits, which the id leaves out. A release with an id tries again if another member's change came first.

**Test.** `a_repeat_of_a_claim_does_not_keep_the_first_answer_from_releasing`. The race between members has none.

**Cost.** Two separate claims under one key, which the guide forbids, have the same id once in 65,536 times.
