# The members' log outlived `key adopt`, under the former key

**Found by.** An independent tester (a model).

**How it showed.** `data/group` was byte for byte as before in the successor's folder.

**Cause.** Only the database and the bodies were rebuilt.

**Fix.** Adoption erases the log, and the shares of half-received mail. A plain start erases a log too.

**Test.** `tests/bugs/reissues/adopt_ignores_members_log.py` checks that it is gone; `tests/bugs/reissues/adopt_keeps_old_log.py` now meets a
refusal.

**Cost.** None.
