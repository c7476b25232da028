# A change of link left a letter unsent, and told nobody

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** Press Send during an upload, open another link in the tab, and reload.

**Cause.** The upload went on unseen under the old token, and did not count as unfinished work, so the reload asked nothing.

**Fix.** The new link waits until the letter has gone, and the tab says so. A reload meanwhile asks first. If it is confirmed, Drafts shows "Not fully attached".

**Test.** "a letter whose file is still being attached goes before the next link takes the tab", in `tests/browser/handover.test.js`.
