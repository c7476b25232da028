# Damaged mail whose sender had no copy was never reported

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A delivered message was damaged after its spare had given way. The sender read plain `delivered` until somebody discarded it at the
recipient.

**Cause.** The sender stopped offering what it could not load, and then waited for a skip. A recipient skips nothing that is in its inbox.

**Fix.** An ack that names as damaged a delivered message that is no longer offered settles it as `lost_by_recipient`.

**Test.** `tests/bugs/damage/damage_without_copy_never_reported.py`, and the simulator's
`held_mail::a_message_that_is_damaged_at_both_ends_is_reported_lost`.

**Cost.** None. The message still gives 500 `corrupt` at the recipient until it is discarded, since nothing may be dropped unseen.
