# A key of 0.4 made a second message after its office gained members

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The token had been replaced under its name since the upgrade. After the growth, a repeat was accepted as new.

**Cause.** Such keys are found through the record of the name's first revoked token, and the growth took only living tokens into the store.

**Fix.** It takes those records too.

**Test.** `tests/bugs/files/key_of_04_lost_when_growing.py`, the tester's.

**Cost.** None.
