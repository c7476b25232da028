# During the upgrade, an office of 0.4 cannot see a change published while a reissue is awaited

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** An operator's key was rotated under 0.4, and the relays were upgraded before it reissued. A revocation through an office of 0.4
reached every relay, and read "Not published yet". Mail went on.

**Cause.** Version 0.5 compares a retired key's list, so that [a revocation which raced with the rotation](../../docs/internals/roster.md#rotating-a-key)
spreads. Version 0.4 leaves it out of the digest, so equal rosters differ.

**Fix.** None. The changelog says to reissue before the upgrade. It ends with the reissue, or with that office's upgrade.

**Test.** `tests/bugs/quorums/pending_rotation_is_never_published.py`, expected to fail.

**Tried, and wrong guesses.** Argued, and not built. A relay could keep a second digest in the old form for old offices. That is code only for old
programs, and it would say "Published" of rosters that differ in a revocation.
