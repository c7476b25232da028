# Search missed two kinds of Arabic word

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** نرسل did not find وسنرسل, and والدواء did not find الدواء.

**Cause.** The mark of the future was not among the proclitics, and none was taken off the word searched for.

**Fix.** Both are. A search's word must keep three letters, or بلد would find ولد.

**Test.** `words.rs`, `an_arabic_word_is_found_whatever_is_joined_to_it`.

**Cost.** A few more loose matches.
