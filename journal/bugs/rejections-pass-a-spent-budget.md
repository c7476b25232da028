# Rejections pass a spent budget

**Found by.** An independent tester (a model).

**Promise.** Once only the reserve is left, only urgent mail moves (docs/operations.md).

**How it shows.** With its budget spent, an office rejects 200 ordinary notes, one by one. That costs it 7.0 MB, and 85 KB under 0.6.

**Cause.** It came with bd698029. Each text goes in an urgent note of its own, which no budget holds back.

**A fix to try.** Pace direct notes, and much more so once the budget of either office is spent.

**Test.** `sending/rejections_pass_a_spent_budget.py`. The bug is open.
