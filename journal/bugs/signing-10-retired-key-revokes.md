# A retired delegate key can revoke offices until the reissue

**Found by.** An independent tester (a model), on real processes.

**How it showed.** One operator missed a rotation that was "Published". The retired key revoked HQ there, and every node took that when the cut
healed.

**Cause.** A node takes a retired key's revocation from any seven relays, so that one which raced with the rotation is not lost.

**Fix.** None. The guide no longer says that the old key can sign nothing.

**Test.** `tests/bugs/rotations/retired_key_revokes.py`, expected to fail.

**Tried, and wrong guesses.** Argued, and not built. The relays that missed the charter see the same bytes in the same order whether the agency signed
just before the rotation or a thief just after. Asking for a quorum would drop both. The first then leaves a seized key reading mail, while the second
stops an office until `--bring-back`. The reissue ends the window, so run it at once.

**A further reader (a model), on that argument.** Does not stand. The page will not drop a revocation that only a few relays hold. Yet it advises the
reissue at once, and a checked reissue drops just those. So the product can do what it advises. Fix: make the rotation and the reissue one command. It
publishes the charter, reads the old key's list from the relays, signs it with the new key, and says "Published" only when a quorum shows that. A
charter that is published alone says that the old key is not yet retired. After "Published", the old key's updates are refused on the side that has a
quorum, and undone on the other when the cut heals. The reissue takes in the same revocations as today's, so no published one is lost. The cost: the
new key must be at hand when the rotation is published, and that takes some seconds more. It weakens no promise, and makes P164 true from "Published"
on.

**Tried since.** The one command existed already: `reissue --office` hands in the charter, waits for a quorum, and signs. The guide now gives it as
the way to rotate, and `tests/bugs/rotations/rotation_and_reissue_as_one.py` shows that nothing the old key signs after its "Published" lasts. A
charter that is handed in alone now says that the old key can still revoke, and that part of the test failed before.

That is no fix for the charter alone, so the bug stays open. We did not refuse such a charter: the new key may be a day's travel away, and a thief
could enrol offices meanwhile. We also thought of closing the old key's list at each node that has seen a quorum show it with the charter. A node
that restarts has not seen that, so it would take the revocation, and the rosters would differ until the reissue.

**A later reader (a model), on the last argument.** Does not stand. The reason to allow a charter alone is that the new key may be a day's travel
away. But a new key is one `key new` on any trusted machine. Fix: refuse a delegate's rotation that comes without its reissue. If the intended key is
far away, rotate to an interim key made at hand, with `reissue --office`, and rotate again later. That shuts the thief out as soon as a charter alone
would, and `rotation_and_reissue_as_one.py` covers the step. It needs no new format, and restarts change nothing. The cost is a second signing by the
roots, and a day of guarding the interim key.

**Why that was not built.** The refusal would meet an administrator who follows 0.4's guide, with a signed charter in hand and a thief at work. An
interim key needs the offline roots again. Until then the thief can still give an office's name, and so its mail, to a key of his own. That would
trade a revocation, which `--bring-back` undoes, for a leak. A flag to pass the refusal leaves the bug as it is. So this is open, and not shown to
have no fix.
