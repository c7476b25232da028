# `revoke` said "Published" on a side with no quorum

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Through a second office that had heard of the revocation by a link, it exited 0 with 5 of 24 relays. The revoked office read new mail two minutes later.

**Cause.** An office counted afresh only when it was handed a new update or a known charter. The command slipped a charter in if it had nothing else to post, but here it had a vacancy, which was then refused.

**Fix.** Every `POST /v1/roster` that succeeds ends with a fresh count, over the roster that the office then holds. The trick with the charter is gone at both ends. Counting after every change that comes by a link would have each office ask a quorum at each relay's replacement.

**Test.** `published_with_a_refused_vacancy` passed before this fix, since [receipts](rotation-past-a-revocation.md) had meanwhile closed the gap for revocations alone. `enrolment_is_published_with_no_quorum` shows the cause.
