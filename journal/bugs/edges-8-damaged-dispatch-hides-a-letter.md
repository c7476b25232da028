# One flipped bit in a letter's record of sending kept its copy for ever, out of sight

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The letter was in no folder, outlasted its 30 days, and erasing it gave 204 and did nothing.

**Cause.** The index and the sweep both passed over a damaged record, which held the only date that they used.

**Fix.** Such a letter is listed as damaged, with its deliveries unknown, and is erased 30 days after the damage was first seen.

**Test.** `tests/bugs/page/damaged_dispatch_keeps_letter.py`.

**Cost.** It cannot be erased sooner. The first fix allowed that, and caused [two](votes-2-cancel-with-unread-dispatch.md)
[bugs](votes-7-unread-dispatch-erases-a-new-letter.md).
