# `recv --wait --out` went on waiting after it had saved mail

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** It saved one message, found the next damaged, and never ended while that one's sender was off.

**Cause.** Messages were counted at the end of a round, and not at all if it ended with an error.

**Fix.** They are counted as they are handed over. It now exits 5 after the usual 10 s for healing.

**Test.** `tests/bugs/receiving/recv_waits_on_after_saving.py`.

**Cost.** None.
