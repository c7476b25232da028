# In Arabic, a long token name hid the sending office

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** The list showed only the end of the name, which the sender had chosen.

**Cause.** The line was cut at its left, where the office's name stands.

**Fix.** It is cut in its own direction.

**Test.** "in Arabic a long name of an author does not push its office out of the list", in `tests/browser/wording.test.js`.
