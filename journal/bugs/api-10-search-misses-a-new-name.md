# The page's search missed an office's new name

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** After a rename the inbox showed mail from Bukavu, and a search for that name found none.

**Cause.** The index held each office's name as it was when its mail was filed.

**Fix.** The index is built anew when a name has changed.

**Test.** `tests/browser/renames.test.js`; `tests/bugs/page/search_misses_renamed_office.py`.

**Cost.** Each list compares the roster's names, and a rename costs a new index.
