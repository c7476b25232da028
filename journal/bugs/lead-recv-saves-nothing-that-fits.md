# `recv --out` saved nothing on a disk that had room for the first message

**Found by.** An independent tester (a model), in one run of nine. With room for exactly one, the test showed it at once.

**How it showed.** Exit 1 with "No space left on device", and no file.

**Cause.** Four streams write drafts at once, and later messages took the room of the first.

**Fix.** A message that finds no room while later ones were being written is left to the next round. If it is the first, it is written alone.

**Test.** `tests/bugs/receiving/recv_saves_nothing_that_fits.py`, which failed before the fix.

**Cost.** On a nearly full disk, messages are read from the office more than once.
