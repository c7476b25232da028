# A repeated reissue revived a key that the new delegate had itself revoked

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** The first run's `--bring-back` was still on the line when another name was added.

**Cause.** A name overrode the new key's own work on every run.

**Fix.** The signer's note keeps the names that were honoured, and a repeat passes over those.

**Test.** `tests/bugs/reissues/repeat_revives_seized_key.py`.

**Cost.** None.

At first another spelling of the name counted as a new one. The names are now compared by the office that they find.
