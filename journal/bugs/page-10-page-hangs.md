# The form took no typing, and enormous words froze the tab

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** Write did nothing after a click on a draft while the office was down. 480 KB of combining marks froze the tab for 110 s.

**Cause.** The form stayed inert until the earlier fetch ended. Browsers lay out one unbroken word in more than linear time.

**Fix.** Opening any draft frees the form. A run of over 2,000 characters without a space is shown and quoted in lines; the saved text is
untouched.

**Test.** `tests/browser/choices.test.js`, "Write takes typing..." and "an enormous word...".

**Cost.** Text copied from such a run has line breaks in it.
