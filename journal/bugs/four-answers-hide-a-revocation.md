# After four runs of `revoke`, a rotation can undo a later published revocation

**Found by.** An independent tester (a model).

**Promise.** A published revocation holds, and `revoke` is safe to repeat.

**How it shows.** `revoke` is run four times, and the office gets a successor. A restored copy of the delegate's folder revokes that too, which HQ publishes. The relays lose it, and the key is rotated and taken over while HQ is off. On its return HQ drops the revocation, and the seized successor reads its new mail. This is the price that [an earlier fix](pin-forgets-that-a-stamp-was-answered.md) names: the build before that fix passes, and 0.6.0 does not.

**Cause.** `Pinned::accounts_for` takes any stamp for answered once the entry has four answers. Repeats of one revocation are enough to fill those.

**Fix.** A pin lists every answered stamp of an entry that is full, among its void keys, so its format stays. Only a pin of 0.6.0, which lists none, is still given the benefit of the doubt.

**Test.** `rotations/four_answers_hide_a_revocation.py`.
