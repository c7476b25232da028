# A reload that found the office down lost the open draft

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** The next load showed a blank form. The draft was in Drafts, without its half-typed name under To.

**Cause.** The draft's id was only in the history entry's state, which Chromium drops for its error page.

**Fix.** The id also stays in the tab's storage from one load to the next, as unsaved words do.

**Test.** "the open draft comes back after a reload that found the office down", in `tests/browser/interruptions.test.js`.
