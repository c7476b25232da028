# A double click on a draft sent it

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** The second click fell on Send, Discard or Urgent in the form that the first had opened.

**Cause.** The guard for stray clicks needed the first target to have left the document, and the list is only hidden. It also ignored
checkboxes.

**Fix.** It needs only that the first target is no longer displayed, and covers labels and inputs.

**Test.** `tests/browser/choices.test.js`, "a double click on a draft...".

**Cost.** None.

**Tried and set aside.** The first test passed on the old page: it measured Send in an empty form, where the button lies elsewhere.
