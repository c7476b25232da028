# A retired delegate key can revoke offices until the reissue

**Found by.** An independent tester (a model), on real processes.

**How it showed.** One operator missed a rotation that was "Published". The retired key revoked HQ there, and every node took that when the cut
healed.

**Cause.** A node takes a retired key's revocation from any seven relays, so that one which raced with the rotation is not lost.

**Fix.** None. The guide no longer says that the old key can sign nothing.

**Test.** `tests/bugs/signing/retired_key_revokes.py`, expected to fail.

**Tried, and wrong guesses.** Argued, and not built. The relays that missed the charter see the same bytes in the same order whether the agency signed
just before the rotation or a thief just after. Asking for a quorum would drop both. The first then leaves a seized key reading mail, while the second
stops an office until `--bring-back`. The reissue ends the window, so run it at once.
