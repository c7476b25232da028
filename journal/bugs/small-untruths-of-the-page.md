# Three small untruths of the staff page

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** The list, a reply and a forward gave no warning of a withdrawn key. A search showed the unfiltered list while it waited. A bulletin that one office turned down read both "Arrived at 1 of 2" and "It arrived".

**Cause.** Only the open letter had the warning, the old list was left in place, and the count took only good outcomes.

**Fix.** The row has a badge and the quotation a sentence, the list is emptied, and a rejection counts as an arrival.

**Test.** The last three tests of `tests/browser/wording.test.js`.
