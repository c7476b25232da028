# A restored delegate enrolled a revoked key under a new id

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** Relays admitted that key again.

**Cause.** An entry was compared only with the one in its own place.

**Fix.** A node also refuses a key that the same delegate key has revoked in another place.

**Test.** `tests/bugs/roster/restored_delegate_enrols_seized_key.py`.

**Cost.** A lookup by key for each entry that is taken.
