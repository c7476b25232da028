# Nodes of 0.4 could not read a revocation that followed an offline reissue

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** With two of five operators still on 0.4, "Published" was said, and an office of 0.4 went on writing to the seized key.

**Cause.** An unchecked reissue has a new encoding, which later updates of its entries inherited. Relays of 0.4 of two operators confirm each other.
Our fix for enrolment 12 caused it.

**Fix.** A revocation no longer inherits that mark. Nodes of 0.4 read it, and so do nodes that have refused the reissue.

**Test.** `tests/bugs/upgrades/old_nodes_miss_revocation.py`; `a_node_that_refuses_a_reissue_takes_a_revocation_that_follows_it`.

**Cost.** None.

**Tried, and wrong guesses.** We first held that no fix was possible, since an unmarked revocation could undo a succession that it had not seen, as in
[this](admin-9-reissue-undoes-a-succession.md). But there the reissue did that unasked. Whoever revokes an office by name wants it void, whichever key
it has.

**What is left.** Nodes of 0.4 still cannot read the reissue itself, with whatever it voids, so the signers are upgraded last.
