# A published revocation was hidden from an office, and then undone everywhere

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Headquarters was off during a revocation, and was handed the rotation's charter before it started. It never took the revocation,
and the reissue through it brought the seized key back.

**Cause.** Nothing that a retired key had signed was passed on or taken, and the digest hid the difference.

**Fix.** Until the reissue, a node takes a retired key's update once more relays than there are jammers offer it: an honest one then held it before
the rotation (`links/late_updates.rs`). An office that lacks it is unconfirmed. A signer's folder takes such updates from a file that its user names.

**Test.** `tests/bugs/rotations/rotation_hides_revocation.py`, `copies_that_differ_in_what_the_old_key_signed_tell_so_and_can_come_together`, and
`a_new_operator_key_takes_in_what_the_old_one_signed_after_the_draft`.

**Cost.** None in plain use.

**Tried, and wrong guesses.** Taking any update of a retired key that only revokes, as the tester proposed, lets a thief go on revoking after the
rotation, which is the one thing that must stop him. Keeping voids locally for good splits the network. A mark among the former keys does not reach a
node that never saw the revocation.
