# `cancel` exited 0 for a bulletin that everyone had

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** Exit 0 is documented as "it will never be delivered".

**Cause.** Only the recipients that were still undecided were counted.

**Fix.** It exits 1 if any recipient has it, and says how many. The others are still stopped.

**Test.** `tests/once.rs`, `cancel_fails_for_a_bulletin_that_has_arrived`.

**Cost.** None.
