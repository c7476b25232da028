# A bulletin of the page sent the tail of a file to an office that it had passed over

**Found by.** An independent tester (a model), on real processes.

**How it showed.** That office got 4 of 6 pieces, which nobody collects, and they filled its part of the outbox.

**Cause.** Each piece was offered to all recipients afresh, and the rest of the file shrinks.

**Fix.** An office that has been passed over gets no later part of the letter.

**Test.** `tests/bugs/files/page_bulletin_sends_files_tail.py`, the tester's.

**Cost.** None.
