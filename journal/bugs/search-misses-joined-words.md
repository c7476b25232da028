# Search missed `COVID-19` in "cholera/COVID-19", and Arabic digits

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** Also `après-midi` in "l'après-midi", and `مدرسه` for `مدرسة`.

**Cause.** A word was filed whole and by single parts, while a search joined its parts. Digits and that ending were not folded.

**Fix.** A word is filed from each of its parts onward. Both are folded.

**Test.** `a_word_with_hyphens_is_found_behind_other_punctuation`; `arabic_digits_and_endings_are_found_however_they_are_typed`.

**Cost.** Text with much punctuation and no spaces takes more of the index: up to 32 characters for each part. [A table's cells](few-tables-fill-the-search-index.md) are not joined.
