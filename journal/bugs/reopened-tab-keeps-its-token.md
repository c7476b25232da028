# A closed tab opens again with its token

**Found by.** An independent tester (a model).

**How it showed.** The guide says to close the tab on leaving a shared computer. In Chromium the next person pressed Ctrl+Shift+T, and had it back with the first one's mail.

**Cause.** The token is in `sessionStorage`, which a browser keeps for a closed tab until it quits.

**Fix.** A load that the browser calls `back_forward` drops the token, as a link that has lapsed does. A reload, and a tab that Chromium had put to sleep, keep it.
Back from another site now asks for the token too, unless the browser had kept the whole page. We could not tell a close from a reload as the page ends, so it cannot erase the token then.

**Left.** The token stays in the browser's profile: the tester found it in Chromium's `Session Storage` after the browser had quit. The driver cannot reopen a tab in Firefox, so the fix is not shown there.

**Test.** `a closed tab that is opened again asks for a token`, in `tests/browser/links.test.js`.

**What the fix bred.** Such a Back also drops words that the office had refused to save, where they used to return. An independent tester (a model) found that. It takes a full disk and an ignored warning, so we kept the fix. `tests/browser/open_bugs.test.js` shows it.
