# The last person's list and file names stayed on the screen

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** Another link was opened while the office was down, or while a file was being saved.

**Cause.** The page was cleared only once the office had accepted the new link, and work that was under way went on making notices.

**Fix.** The mail is hidden as soon as a link is offered, and a file that is being saved is dropped. [A document has one link for life](../one-link-for-each-document.md).

**Test.** "the last link's mail leaves the screen at once, though the office is down", in `tests/browser/handover.test.js`. The next test there has the file.
