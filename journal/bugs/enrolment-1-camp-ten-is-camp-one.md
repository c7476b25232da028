# Mail for Camp 10 went to Camp 1, in Arabic digits

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Mail for `مخيم ١٠` was accepted and read by `مخيم ١`. Camp 10 could not be enrolled, and revoking it revoked camp 1. The Bengali 4
found `Camp 8`.

**Cause.** Names are compared by their look-alike skeleton, without punctuation. The skeleton of the Arabic zero is a full stop, which was then
dropped.

**Fix.** A decimal digit counts by its value, and a letter is never folded into a digit or into punctuation (`crates/roster/src/names.rs`).

**Test.** `no_digit_or_letter_is_dropped_or_taken_for_another`, which failed before the fix, and
`enrolled_names_that_differ_only_in_the_script_of_a_digit_each_keep_their_office`.

**Cost.** `Camp 2` and `Camp ٢` are now one name. If a roster has both, each keeps its office and answers only to its own characters.

**Tried, and wrong guesses.** We took it for a fault of digits. A test over all characters found letters with the same fate: the Hebrew yod, the
katakana ノ and the Cyrillic б.
