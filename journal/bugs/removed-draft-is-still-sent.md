# A letter that was removed after Send still went

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** Send was waiting for an upload, or for the office. The draft was removed meanwhile, and was then delivered.

**Cause.** Sending, and the save before it, each deleted the mark of removal.

**Fix.** A removed letter is not sent, and the save that belongs to a Send leaves the mark. The tab says that it was removed.

**Test.** The first two tests of `tests/browser/wording.test.js`.

**What is left.** A save that left the tab before Send was pressed, and reaches the office only after the removal, still puts the draft back, and it is then sent.
