# The header said "Ready to send" with the monthly budget spent

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** It was green while only urgent mail moved.

**Cause.** The page was never told of the budget.

**Fix.** It reads "Only urgent mail".

**Test.** `tests/browser/budget.test.js`.
