# A link that is opened during an outage opens later, in another person's tab

**Open.** Found by an independent tester (a model) in 0.7.0.

**Promise.** On the staff page no person sees another's letter.

**How it shows.** Bea opens her link in Amina's tab while the office does not answer, and leaves. When it answers again, the tab shows Bea's inbox by itself.

**Cause.** `tryLink` in `main.js` drops a link only after the office has accepted it. Until then the offer stays in the tab's storage with no limit.

**Fix to try.** Store the time with the offer, and drop one that is older than a few seconds before adopting it. One test of `handover.test.js` expects such a link to open, and would have to open it again.

**Test.** `tests/browser/open_bugs.test.js`: "a link that met an outage does not open later in another's tab".
