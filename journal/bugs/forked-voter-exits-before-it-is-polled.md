# A forked voter exits, and says that the others go on, while they wait for it

Found by an independent tester (a model) in 0.7.0.

**Promise.** Its last line says: "leave the others as they are: they go on with the mail that they have".

**How it shows.** Two of three members go back to snapshots from which the third has forked. It exits, and one or both of the others wait for it, so the office does not serve. 0.6.0 does the same.

**Cause.** As for [a learner](forked-learner-exits-before-it-is-polled.md): `start::run` (crates/group/src/member/start.rs) ends on its first verdict, while the others still wait 3.6 s for calls.

**Fix.** It answers polls until most voters run, and they leave its history out of their verdict (e60e3b29).

**Test.** `members/forked_voter_exits_before_it_is_polled.py`
