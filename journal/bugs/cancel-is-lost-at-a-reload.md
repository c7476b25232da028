# A cancel during an outage was lost at a reload

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** There was no sign of it, and the letter was delivered.

**Cause.** Only Undo was kept from one load to the next.

**Fix.** Cancel and Undo share one path, which shows a notice, asks before the tab closes, and outlives a reload.

**Test.** "a cancel that is pressed during an outage outlives a reload", in `tests/browser/interruptions.test.js`.
