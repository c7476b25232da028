# Losing 18 of 60 relays stops all mail

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** Nine operators of five relays lost two each. A safe plan was left, and `doctor` found nothing at the relays.

**Cause.** [Our fix](admin-1-regional-cut.md) gives three of five relays one of their operator's two votes, so 15 are left of the 16 that are needed.

**Fix.** None. The office's `doctor` now names the cause and the cure. Operators of 50 relays lose a vote only with half of them.

**Test.** `tests/bugs/outages/minority_outage_stops_all.py`, expected to fail.

**Tried, and wrong guesses.** Both votes for three of five would let one jammer that answers both sides double two votes. Giving odd operators three
votes mends that on paper, but churn changes an operator's parity every few minutes, and with it the quorum. We keep the fix, since the older bug
leaked mail and this one delays it.

**Tried since, and undone.** Where the relays of any safe plan are a majority, we gave each relay a vote. At the default policy that is up to 61
relays, and the tester's case passed. But the change of counting at 62 [left two quorums](reissue-1-one-more-relay-makes-a-second-quorum.md). It
would be safe if the charter fixed the way of counting, and 0.4 could not read such a charter.

In a network with two safe plans that share no relay, some such outage must stop mail, or both sides of a split would send. We lose more than that
minimum: a plain majority of 600 would need each relay to hear from 304. We also tried, on paper, to count two thirds of all relays as a second kind
of quorum, since that meets every quorum of votes. It needs even more links, just when relays are failing.

**A later reader (a model), on the last argument.** Does not stand, in part. It stands that some outage must stop mail, and that a majority of 600
needs too many links. For small networks the page has a safe fix, and objects only that 0.4 could not read it. But the changelog already requires
upgrading every relay, and says that 0.4 cannot read some of what new signers sign. Fix: an optional charter field gives each relay one vote. Sixty
relays then need 34, and the test has 42. Set it at founding, since a later switch during a cut could leave two quorums. The cost is one field, more
links between relays, and no nodes of 0.4.
