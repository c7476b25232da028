# Bans ended at a rotation, and a banned host came back with its token

**Found by.** A reader of the manual (a model), which admitted both.

**How it showed.** After a routine change of the delegate's key, offices used every banned jammer again, and no command said so. A banned host could also join again under a new key.

**Cause.** The list of bans was a statement of the key in force, and was dropped with it, so that a thief's bans could be ended. The join service never read it.

**Fix.** The pin carries the bans of the root's file, or after a theft those of the earlier roster, and the review names any that end. Bans follow the rule of revocations: the old key can add one until its handover is closed, an office does not close while one is unadopted, and `take-over` adopts it.
The pin alone would have dropped a ban that was signed while the draft was with the root.

A token is suspended once one of its relays is banned. That is saved, since the list forgets a relay that has left. Lifting the ban ends it.

**Cost.** All hosts that share that token need a new one. So a thief of the delegate's key can stop unattended joins until the operator acts.

**Tests.** `ban_outlasts_rotation_and_token.py`, and `bans_outlast_rotations_unless_a_thief_signed_them`.
