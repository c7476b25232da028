# A routine reissue gave an office's name back to a thief

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** A thief had named his own key as an office's successor, and `--bring-back` had undone that. At the next rotation the root drafted
on its own last file. A plain `reissue --office` then signed the thief's entry again, and he read the mail.

**Cause.** Of two entries, one that voided the other's key always won, however old it was. The later entry had undone that voiding on purpose.

**Fix.** A later entry wins if it lists that voiding itself, or if a later key signed it in a checked list.

**Test.** `tests/bugs/rotations/next_rotation_revives_thief.py`, which failed before.

**Cost.** None.

**Tried, and wrong guesses.** The tester's first guess had only the first half. Version 0.4 lists no former key when it brings one back, so upgraded
networks would have kept the bug. No test has that second half on a roster of 0.4.
