# A letter typed under a revoked link passed to the next link

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** It was shown in that tab, and saved among the second token's drafts.

**Cause.** Unsaved drafts, in memory and in the tab's storage, were not tied to a token, and used whichever was current.

**Fix.** A draft keeps the token that it was begun under, uses only that, and is shown or recovered only under it.

**Test.** `tests/browser/tabs.test.js`, "words typed under a revoked link...".

**Cost.** None.
