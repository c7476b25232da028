# A few long Arabic words stalled the page and the office's stop

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** Forty messages, each one word of Arabic letters and digits, left the page without an answer for minutes. Any office could
send them.

**Cause.** The stemmer copies the word for each digit, so its time is quadratic. Only its result was cut to length, and it ran under the
index's lock.

**Fix.** The stemmer gets only the first 32 characters of a word. A batch of the index ends after 1 MiB of text, so a request's turn of 200
ms holds, and requests wait for the index without taking a thread each.

**Test.** `words.rs`, `only_the_start_of_a_long_word_is_stemmed`; `tests/bugs/page/page_hang.py`.

**Cost.** None.
