# One office's mail hung another's page, which then ignored SIGTERM

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** A second tester met [the same long words](clients-10-long-word-stalls-the-page.md), and saw that the office still ran 20
s after SIGTERM.

**Cause.** A stop waits for the index's thread, whose turn was checked only between batches of 256 messages.

**Fix.** The stemmer gets only the first 32 characters of a word. A batch of the index ends after 1 MiB of text, so a request's turn of 200
ms holds, and requests wait for the index without taking a thread each.

**Test.** `tests/bugs/page/page_hang.py`.

**Cost.** None.

**Tried and set aside.** A time limit on the runtime's shutdown was suggested. It would hide such work and not end it.
