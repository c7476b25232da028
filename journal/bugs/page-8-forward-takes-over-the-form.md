# A slow forward took over the letter being typed

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** The form changed in mid-sentence. A file that had not all arrived was left out in silence.

**Cause.** Forward opened its draft only after fetching all files.

**Fix.** It opens at once, and the files join that draft as they come. A notice says when the letter is incomplete.

**Test.** `tests/browser/choices.test.js`, the two tests of a forward.

**Cost.** None.
