# A repeated reissue disowned a real office whose name the thief had enrolled

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** The thief and then the new key each enrolled a Uvira. After the repeat with `--as-in` both were disowned.

**Cause.** Duplicates were settled before the thief's entries were disowned.

**Fix.** They are settled last.

**Test.** `tests/bugs/reissues/duplicate_of_thief_voids_real_office.py`, which failed before.

**Cost.** None.
