# A search's results come, vanish and come again

**Found by.** Looping `300 messages come newest first…` after CI had failed it. It failed once in 12 runs in Firefox, and not for [the cause that we had just found](unread-counts-collected-mail.md). Either may have been CI's.

**How it showed.** The test saw its one result, and then counted no rows.

**Cause.** The list starts anew 200 ms after the last key. A routine refresh within that pause already used the field's new words, so the page showed their results and then emptied the list. On a later page, that refresh also kept the old cursor.

**Fix.** The list takes no answer during the pause. It costs nothing.

**Test.** `a search's results are not shown while it is typed…` in `tests/browser/delays.test.js`, which holds the pause open.
