# One late enrolment and a rotation stopped offices for good

**Found by.** An independent tester (a model), on real processes.

**How it showed.** In a split of a second, the old key enrolled an office on one side and the rotation was handed in on the other. With every link
back, mail waited, and the documented reissue stopped the remaining offices.

**Cause.** Our fix for [admin 14](admin-14-retired-key-signs-after-the-rotation.md). A late grant was taken only from a quorum, but its holders
vouched for nobody who lacked it. With neither side a quorum, nothing moved. The reissue had not seen it, so the holders refused that too.

**Fix.** A relay's edition counts a retired key's update only if it tells of a voided key. An office sets aside what over six relays offer, and an
unchecked reissue reads that through `GET /v1/roster/late`.

**Test.** `tests/bugs/rotations/late_grant_wedges.py`.

**Cost.** One more call in the API. A late succession in such a tie still holds mail up until the reissue.

**Tried, and wrong guesses.** Taking the grant from any set that blocks a quorum, 9 votes of 24, is a change of one line and ends the tie. But six
jammers and two operators that missed the charter could then pass a thief's grant. With 10 to 15 votes in sight, the grant may have been published or
the rotation may, so a node must honour both: it grants nothing, and does not go on past a voiding.
