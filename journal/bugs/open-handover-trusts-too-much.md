# An open handover trusts the retired key, and whoever has the root's file

**Found by.** The developer, and shown by an independent tester (a model).

**How it showed.**

1. A routine rotation was "Published", and stayed open because of one rename. The retired key then gave Goma a key of its own. `roster update` said that this "does NOT last",
   but `take-over` adopted it, and that key read Goma's mail.
2. A holder of the root's file released its closing, and a revocation from after the export was dropped. The commands never do that, so it takes a program of one's own.

**Cause.** No statement tells whether it was signed before the rotation or after, and a closing does not say what its releaser had seen.

**Fix.** None. For the first, `take-over` could adopt only the grants that its user names or confirms. Until then, revoking the office with the new key first is enough.
For the second, the secret could be sealed to the new key, which must then be at hand.

**Tests.** `tests/bugs/rotations/take_over_adopts_grant_after_retirement.py` and `whoever_holds_the_roots_file_drops_no_revocation_by_closing_early`, both expected to fail.
