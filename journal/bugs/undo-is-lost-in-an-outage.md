# A letter was erased though Undo had been pressed

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** Remove, kill the office, press Undo. Then keep the office off for an hour, or close the tab, or open another link in it.

**Cause.** The sweep at a start ran before the tab's next try. The page said nothing of a pending Undo, and tried it under whichever token the tab then had.

**Fix.** Nothing is erased in the five minutes after a start ([Countdowns](../page-timers.md)). A pending Undo shows a notice, makes the browser ask before the tab closes, and is answered before another link takes the tab.

**Test.** `tests/bugs/page/timers_erase_only_what_is_settled.py`; "an Undo that the office has not answered says so, and the tab does not close unasked", in `tests/browser/interruptions.test.js`. `handover.test.js` has the change of link.

**What is left.** An Undo is lost if its tab is closed despite the question.
