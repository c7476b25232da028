# A reissue still gave a name back to the thief, if its first try had no office

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** As [before](rotations-1-next-rotation-revives-a-thief.md), but the third key first signed its stale folder. Nodes refused that, and
the advised repeat published the thief's key.

**Cause.** The stale entry now bore the new key's signature, and so counted as the latest.

**Fix.** An entry from a key's first signing of the list counts as no newer than the list that the key had seen.

**Test.** `tests/bugs/rotations/refused_reissue_revives_thief.py`, which failed before.

**Cost.** None.

**Tried, and wrong guesses.** A successor that the new key has named has the same shape as the copied entry, and must stand. The first signing goes
through the places in order, so an entry's version tells which it is.

**What is left.** After [two reissues without `--office`](mended-offline-reissue-revives-a-key.md) the versions no longer tell.
