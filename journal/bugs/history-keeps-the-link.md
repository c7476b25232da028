# The browser's history keeps a link that works

**Open.** Found by an independent tester (a model) in 0.7.0.

**Promise.** "Close the tab when you leave a shared computer" (docs/page.md). That guide also warns of the history.

**How it shows.** A link is opened in Chromium, which is then closed. The profile's history has the whole link, and that opens the inbox. After a private window it has none.

**Cause.** The browser records the address before `replaceState` takes the token out of it, and the link holds the lasting token.

**Fix to try.** Let a link work once, in exchange for a secret that only the tab has. Or give the locked screen a password field for the token, so that a shared computer needs no link.

**Test.** `tests/browser/open_bugs.test.js`: "the browser's history has no link that works".
