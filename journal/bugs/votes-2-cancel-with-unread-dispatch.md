# Cancel said "all of it has been delivered" of a letter that had not left

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** Its record of sending could not be read. Erasing it passed too, and it then arrived.

**Cause.** Our stand-in for [a damaged record](edges-8-damaged-dispatch-hides-a-letter.md) lists no messages, and cancelling and erasing believed it.

**Fix.** The stand-in is only for showing. Cancelling and erasing give `corrupt`.

**Test.** `tests/bugs/page/unread_dispatch_cannot_cancel.py`.

**Cost.** Such a letter cannot be erased before its 30 days.
