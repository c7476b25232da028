# 10 MB of tables fill the search index

**Found by.** An independent tester (a model), on real processes. It is open.

**Promise.** Search matches words in a letter's text. Once its index is full, only older texts are cut short.

**How it shows.** Forty CSV files of one-digit figures lie in the inbox. Search then misses a word beyond the first 200 characters of an older letter, and of one that has just arrived. The office takes 196 MB. With 0.6 it finds both, and takes 36 MB.

**Cause.** Since [the fix for joined words](search-misses-joined-words.md), each cell is filed with the next 31 characters of its row, so nearly each is a new term. For the same reason `4567` finds "Goma,45,67". And `part_to_index` cuts whatever is filed last, which is new mail while the page is open.

**A fix to try.** Join parts only across hyphens, apostrophes and the like, never across commas or semicolons, and only a few of them.

**Test.** `tests/bugs/page/few_tables_fill_the_index.py`, which is expected to fail.
