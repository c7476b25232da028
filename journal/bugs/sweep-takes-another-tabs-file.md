# The hourly sweep could take a file that another tab still listed

**Found by.** Reading, after [an earlier fix](edges-3-other-tab-loses-its-file.md).

**How it showed.** One tab left a file out, the sweep came, and the other tab's version had to attach it again.

**Cause.** The sweep erased each file that no letter listed at that moment.

**Fix.** A file goes only after it has been unused for an hour. See [Countdowns](../page-timers.md).

**Test.** `tests/bugs/page/timers_erase_only_what_is_settled.py`.

**Cost.** A whole file that was left out keeps its room for one to two hours. A tab that saves later than that must attach it again, and the page says so.
