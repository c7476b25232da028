# A read error that passed erased a letter that had just been sent

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** Its draft was 31 days old, and its record of sending could not be read during a sweep.

**Cause.** The same stand-in was dated by the last save.

**Fix.** The 30 days count from when the damage is first seen, and end if it passes.

**Test.** `tests/bugs/page/unread_dispatch_erases_new_letter.py`.

**Cost.** None.

**Tried, and wrong guesses.** We had seen this case, and judged it too rare.
