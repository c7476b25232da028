# A seized key still came back by way of a duplicate

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** As [before](rotations-5-refused-roster-revives-a-key.md), with a root that drafted on a fresh export.

**Cause.** Only voidings that the signer's folder lacked were held against a duplicate.

**Fix.** All count, unless one key has signed a list that has both entries.

**Test.** `tests/bugs/rotations/fresh_export_revives_key.py`, which failed before.

**Cost.** None.

**Tried, and wrong guesses.** This is our third rule for that line. What the signer knew was the wrong question, and so was which key last wrote each
entry: a reissue from an old folder rewrites one of the two.
