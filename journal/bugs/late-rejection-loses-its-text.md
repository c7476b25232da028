# A late rejection lost its text, though it was the only one unheard

**Found by.** An independent tester (a model).

**How it showed.** One message stayed while 4,200 later ones were rejected and heard of. It then read `rejected` with no reason.

**Cause.** Heard texts stayed behind the first unsettled message, and the limit dropped the lowest position.

**Fix.** Each text goes as soon as its sender confirms it, and the limit drops the one that was added first.

**Tests.** `states/late_rejection_loses_its_text.py`, and a unit test in `store/rejections.rs`.
