# A member warns of a bad block that is sound

**Fixed in 0.8**, as [Answers that claim too much](../answers-that-claim-too-much.md) tells. This page is as it stood before. Found by an independent tester (a model) in a record check, and repeated by another.

**How it shows.** A member logs "a block of `bodies` is bad" soon after a start, with no damage. With its reads slowed by 40 ms while mail was collected and sent, it did so 5 to 10 times a run. All 1,230 bodies read back right.

**Cause.** From reading: the pass that checks copies works from a stale page of the catalog. A block of an erased message has been used again, and its parity "mends" that. Nothing is written back.

**Fix.** None was tried.

**Test.** None, since the probe depends on timing.
