# A `send` token could exhaust an office's memory with a list

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** A second tester met [the same list](clients-11-list-of-drafts-takes-gigabytes.md), and noted that nothing limited how
many ran at once.

**Cause.** As there.

**Fix.** Paths are made only for a sent letter that is opened, whose files are all stored. Four lists are built at a time.

**Test.** `tests/bugs/memory/drafts_memory.py`: 31 to 34 MB, where it was 21 to 1,350.

**Cost.** None.
