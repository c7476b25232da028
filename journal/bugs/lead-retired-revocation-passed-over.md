# `roster update` said "Published" and passed over a revocation

**Found by.** A lead of an independent tester (a model), which we then ran.

**How it showed.** The file had a revocation by a key that had since been retired, and other news too.

**Cause.** An update from a retired key counts as old, and old updates are passed over in silence.

**Fix.** The command takes the rest, and then fails, naming each office whose key the file voids and the folder does not.

**Test.** `tests/bugs/rotations/retired_revocation_passed_over.py`.

**Cost.** A file from before a revival by 0.4 gives that error too.
