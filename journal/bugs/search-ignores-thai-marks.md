# A search for one Thai word found 69 letters

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** Only one of 300 had `น้ำ`.

**Cause.** Vowel and tone marks were dropped like accents.

**Fix.** They are kept in scripts that have no spaces.

**Test.** `a_thai_word_is_not_taken_for_one_with_other_marks`.
