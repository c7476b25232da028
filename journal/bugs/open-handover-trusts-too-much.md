# An open handover trusts the retired key, and whoever has the root's file

**Found by.** The developer, and shown by an independent tester (a model).

**How it showed.**

1. A routine rotation was "Published", and stayed open because of one rename. The retired key then gave Goma a key of its own. `roster update` said that this "does NOT last",
   but `take-over` adopted it, and that key read Goma's mail.
2. A holder of the root's file released its closing, and a revocation from after the export was dropped. The commands never do that, so it takes a program of one's own.

**Cause.** No statement tells whether it was signed before the rotation or after, and a closing does not say what its releaser had seen.

**Fix.** For the first, `take-over` adopts unasked only what takes away. It lists each grant with its key, and adopts those that `--adopt` or `--adopt-all` chooses.
While any other waits it does not close, since closing would lose an honest one for good: that takes `--drop-rest`. A place with a waiting grant is not signed at all.
What the old key took away there is in force anyway, and a blank entry for a new office would dispute its later adoption. The choice is made once, before the
rounds with the quorum, so nothing is adopted that arrives meanwhile. Between two runs, the key's folder keeps a digest of what was listed.
`roster update` now says that the voiding lasts if `take-over` adopts it.

For the second, [the exporting office signs the closing](../roster-last-leaks.md).

**Tests.** `tests/bugs/rotations/take_over_adopts_grant_after_retirement.py` and `a_grant_outside_the_pin_waits_until_it_is_chosen_or_dropped`.
Also `rotations/grant_changes_after_listing.py` and `whoever_holds_the_roots_file_drops_no_revocation_by_closing_early`.
