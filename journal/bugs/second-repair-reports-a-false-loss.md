# A second repair made up a lost block of history

Found by an independent tester (a model), and fixed.

An office with no packed history was told that it had lost a block of it.

**Cause.** A buried row gets an expiry, and each expiry was taken for a block that must exist.

**Fix.** A block counts as lost only if sound pages cannot rule it out.

**Test.** `damage/second_repair_reports_a_false_loss.py`
