# The search index passed its limit by a whole batch

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** 256 reports of 500 KB took the office from 24 to 227 MB.

**Cause.** The size was checked once for 256 messages, and never for letters.

**Fix.** It is checked for each text, letters included.

**Test.** `tests/bugs/memory/index_memory.py`.

**Cost.** None.
