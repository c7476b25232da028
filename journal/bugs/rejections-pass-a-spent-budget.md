# Rejections pass a spent budget

**Found by.** An independent tester (a model).

**Promise.** Once only the reserve is left, only urgent mail moves (docs/operations.md).

**How it shows.** With its budget spent, an office rejects 200 ordinary notes, one by one. That costs it 7.0 MB, and 85 KB under 0.6.

**Cause.** It came with bd698029. Each text goes in an urgent note of its own, which no budget holds back.

**Fix.** While either office's budget is spent, ordinary mail's rejections gather in ever fewer notes: the first goes at once, and the pause doubles from 30 s.
The first fix held them all, so they read `delivered` until the month's end (`sending/spent_budget_hides_a_rejection.py`).

**Cost.** About 35 KB of the reserve for each note, and under twenty notes a month for each sender, counted anew at a start.

**What is left.** A later rejection reads `delivered` until its pause ends, which is at most about as long as the rejections have gone on.
The simulator's `a_sender_hears_of_each_rejection_within_a_minute_though_the_budget_is_spent` shows that, and is expected to fail.

**Test.** `sending/rejections_pass_a_spent_budget.py`.
