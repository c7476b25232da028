# Send again in two tabs sent two copies

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** Both went, with no warning.

**Cause.** The original was marked only after the copy was accepted, and no send read the mark.

**Fix.** The mark is checked and written in the commit that dispatches the copy, and taken back if that is refused. The second tab is told;
its draft stays, and a further Send goes.

**Test.** `tests/browser/tabs.test.js`, "a letter goes again once...".

**Cost.** None.
