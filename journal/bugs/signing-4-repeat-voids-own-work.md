# Repeating a reissue, as its own advice asked, voided the new key's work

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Between `reissue --as-in` and its repeat with `--bring-back`, the new key enrolled an office and named a successor. The repeat
disowned the first and revoked the second.

**Cause.** It distrusted all that the earlier roster lacked, whichever key had signed it.

**Fix.** The signer's folder notes which roster its last reissue was as in. A repeat with the same one keeps all that the new key wrote, and changes
only what is named. Any other reissue clears the note first.

**Test.** `tests/bugs/rotations/bring_back_disowns_new_offices.py`.

**Cost.** One small file, `reissued-as-in`.

**Tried, and wrong guesses.** Trusting whatever the new key has signed is wrong: a plain reissue signs the thief's entries too, and the theft may come
to light only later. Keeping the ids of the new key's range saves enrolments and not successions. A flag for the narrow repeat would leave the harmful
form as the default.

**What is left.** A folder that has lost the note does the whole reissue again, which errs towards voiding.
