# One flipped bit in a letter's record of sending kept its copy for ever, out of sight

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The letter was in no folder, outlasted its 30 days, and erasing it gave 204 and did nothing.

**Cause.** The index and the sweep both passed over a damaged record, which held the only date that they used.

**Fix.** Such a letter is listed as damaged, with its deliveries unknown, and dated by its last save. It can be erased, and expires.

**Test.** `tests/bugs/edges/damaged_dispatch_keeps_letter.py`.

**Cost.** Its 30 days count from the last save, which may be before it was sent.
