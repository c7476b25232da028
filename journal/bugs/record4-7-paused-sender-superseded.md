# Held mail of a sender that was paused just after sending failed as `superseded`

**Found by.** An independent tester (a model), under load.

**How it showed.** It read `held` a day past its deadline. It then failed as `superseded`, with a false warning of a rollback.

**Cause.** A [step of the clock](store-5-resumed-machine-expires-new-mail.md) moved the deadlines of all recent mail, also of mail that had been sealed with its true one. The recipient skipped that by the sealed deadline, which its sender could not explain.

**Fix.** A step leaves sealed mail alone. It was [sealed only once the time had been borne out](record3-3-resumed-sender-expires-early.md), and the parcel's deadline cannot move.

**Test.** The simulator's `mail_that_is_sealed_just_before_its_sender_is_paused_fails_for_its_own_deadline`, which was seen to fail without it. The tester's script passes too.

**Cost.** None.

**Set aside.** The tester proposed to spare all that a relay's clock had borne out. One jammer can give that word, and could then expire direct mail too.
