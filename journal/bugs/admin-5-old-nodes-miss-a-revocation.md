# Nodes of 0.4 cannot read a revocation that follows an offline reissue

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** With two of five operators still on 0.4, "Published" was said, and an office of 0.4 went on writing to the seized key.

**Cause.** An unchecked reissue has a new encoding, which later updates of its entries inherit. Relays of 0.4 of two operators confirm each other. Our
fix for enrolment 12 caused it.

**Fix.** None: the released program cannot be changed, and a signer cannot tell what all nodes run. The upgrade steps put the signers last, which
avoids it.

**Test.** `tests/bugs/admin/old_nodes_miss_revocation.py`, expected to fail.

**Tried, and wrong guesses.** A revocation could go without the mark, but it would then undo a succession that it had not seen, as in
[this](admin-9-reissue-undoes-a-succession.md).

**What is left.** In one run of ten the office of 0.4 stopped sending by itself, so the script is marked as failing at times.
