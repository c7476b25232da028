# A letter stayed apart from its messages after a passing read error

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** The page was opened while a letter's dispatch could not be read. After the error had passed, Sent still listed its message as a program's, so a failure would not have counted for the letter.

**Cause.** The index reads a letter again only when it is written. A letter whose own record was unreadable stayed out of all folders in the same way.

**Fix.** The index tries such letters again every 5 s while the page is open.

**Test.** `tests/bugs/page/unread_dispatch_hides_failure.py`.

**Cost.** A failing read, and its line in the log, for each damaged letter that often.
