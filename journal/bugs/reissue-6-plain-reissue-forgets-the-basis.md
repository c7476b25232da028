# A plain reissue made the next repeat undo the new key's work

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** After `--as-in`, an enrolment, a succession and a plain `reissue --office`, the same `--as-in` disowned the first and voided the
second.

**Cause.** A plain reissue may take in a thief's later entries, so it always emptied the note.

**Fix.** It does so only if some roster at hand still has entries of the old key.

**Test.** `tests/bugs/reissues/plain_reissue_forgets_basis.py`, which failed before.

**Cost.** None.
