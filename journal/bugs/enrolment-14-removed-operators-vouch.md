# The relays of removed operators went on confirming the old rules

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Two operators with one owner were removed. An office that started 70 s later keyed under the old charter, and that owner with three
relays could read the message.

**Cause.** Nodes closed a removed relay's link before they passed the charter on, so it never heard. Two operators' relays then vouched for each other
without end.

**Fix.** A removed relay is sent the charter before its link closes. A relay vouches only while a [quorum of
operators](roster-4-cut-off-with-two-operators.md) confirms it, which two cannot make among more than three.

**Test.** `tests/bugs/quorums/removed_operators_vouch.py`.

**Cost.** That of the quorum.
