# 10 MB of tables fill the search index

**Found by.** An independent tester (a model), on real processes.

**Promise.** Search matches words in a letter's text. Once its index is full, only older texts are cut short.

**How it showed.** Forty CSV files of one-digit figures lie in the inbox. Search then misses a word beyond the first 200 characters of an older letter, and of one that has just arrived. The office takes 196 MB. With 0.6 it finds both, and takes 36 MB.

**Cause.** Since [the fix for joined words](search-misses-joined-words.md), each cell was filed with the next 31 characters of its row, so nearly each was a new term. For the same reason `4567` found "Goma,45,67".

**Fix.** A part is joined to later ones only up to the next comma, semicolon or bar, and a search is cut at those too. A row is still filed once by its start, so `1000` finds "1,000".

**Test.** `tests/bugs/page/few_tables_fill_the_index.py`.

**Cost.** `1,000` no longer finds "1000". Not changed: once the index is full, `part_to_index` cuts whatever is filed last, which is new mail while the page is open.
