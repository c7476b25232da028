# "Draft saved" showed before the file was

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** It showed at 0% of an upload. After a reload, Drafts said "Files: 1".

**Cause.** Only the words counted.

**Fix.** Files count too, and Drafts shows "Not fully attached".

**Test.** "a draft is not called saved while its file is not, and Drafts shows a file that was cut short", in `tests/browser/wording.test.js`.
