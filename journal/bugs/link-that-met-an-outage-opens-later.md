# A link that is opened during an outage opens later, in another person's tab

**Found by.** An independent tester (a model) in 0.7.0.

**Promise.** On the staff page no person sees another's letter.

**How it shows.** Bea opens her link in Amina's tab while the office does not answer, and leaves. When it answers again, the tab shows Bea's inbox by itself.

**Cause.** An offered link waited in the tab's storage for the office's answer, with no limit.

**Fix.** The time is stored with the offer. Just before a link would take over a tab that has had another, one that is over ten seconds old is dropped, and the tab asks for a link. A link in a tab of its own still waits, so a slow line can always use a new tab.

**Cost.** After a longer outage the link must be opened again.

**Test.** `tests/browser/delays.test.js`: "a link that met an outage does not open later in another's tab".
