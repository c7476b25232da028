# Rejections pass a spent budget

**Found by.** An independent tester (a model).

**Promise.** Once only the reserve is left, only urgent mail moves (docs/operations.md).

**How it shows.** With its budget spent, an office rejects 200 ordinary notes, one by one. That costs it 7.0 MB, and 85 KB under 0.6.

**Cause.** It came with bd698029. Each text goes in an urgent note of its own, which no budget holds back.

**Fix.** While either office's budget is spent, only the rejections of urgent mail leave. The rest wait with ordinary mail, and their messages read `delivered` until then.

**Test.** `sending/rejections_pass_a_spent_budget.py`.
