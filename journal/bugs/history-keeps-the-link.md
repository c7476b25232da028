# The browser's history keeps a link that works

Found by an independent tester (a model) in 0.7.0.

**Promise.** "Close the tab when you leave a shared computer" (docs/page.md). That guide also warns of the history.

**How it shows.** A link is opened in Chromium, which is then closed. The profile's history has the whole link, and that opens the inbox. After a private window it has none.

**Cause.** The browser records the address before `replaceState` takes the token out of it, and the link holds the lasting token.

**Tried.** A small server gave Chromium 156 eight ways to drop the address: `replaceState`, `location.replace` to a fragment, to another path, and after `window.stop()`, a 303, and a page with the status 401, 404 or 410 that replaces itself. Each time the token was in the profile's `History`, `Sessions` and `ukm_db`.

**Why no lasting link can be safe.** A lasting link opens its mail in a browser that has never seen the office. The history has the same characters, so the office cannot tell the two apart.

**Fix.** The page asks for its token in a password field, and neither `splitmesh page` nor the guide puts one in an address. Links of 0.6 still work. To refuse them would gain nothing, since the history has the token by then.

**Cost.** Staff paste a token in each new tab.

**Test.** `tests/browser/links.test.js`: "the browser's history has the page, and not its token".
