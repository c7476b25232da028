# Back showed the last person's reply, ready to send under her name

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** Begin a reply, go to another address, open another link in the tab, and press Back twice.

**Cause.** The browser kept the first document whole, and it never looked at the tab's token again. The test driver turns that cache off by default, so no test could see it.

**Fix.** The page hides itself as it is put away. When it comes back under another link it stays hidden and loads anew. [A document has one link for life](../one-link-for-each-document.md).

**Test.** "a page that the browser has kept for Back does not outlive its link", in `tests/browser/handover.test.js`. It runs in Chromium only.
