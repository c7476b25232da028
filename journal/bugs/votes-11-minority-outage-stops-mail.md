# Losing 18 of 60 relays stops all mail

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** Nine operators of five relays lost two each. A safe plan was left, and `doctor` found nothing at the relays.

**Cause.** [Our fix](admin-1-regional-cut.md) gives three of five relays one of their operator's two votes, so 15 are left of the 16 that are needed.

**Fix.** None. The office's `doctor` now names the cause and the cure. Operators of 50 relays lose a vote only with half of them.

**Test.** `tests/bugs/votes/minority_outage_stops_all.py`, expected to fail.

**Tried, and wrong guesses.** Both votes for three of five would let one jammer that answers both sides double two votes. Giving odd operators three
votes mends that on paper, but churn changes an operator's parity every few minutes, and with it the quorum. We keep the fix, since the older bug
leaked mail and this one delays it.
