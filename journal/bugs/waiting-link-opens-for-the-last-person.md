# A link that was kept waiting opens later, in front of the last person

**Found by.** An independent tester (a model), on real processes.

**Promise.** On the staff page no person sees another's letter.

**How it showed.** Amina's letter to a group waits for the office's link. Bea opens her link in that tab, which says to wait or to use a new tab. She takes a new tab, reads, closes it and leaves. When the relays are back, Amina's tab shows Bea's inbox by itself.

**Cause.** The offered token stayed in the tab's storage with no limit, and `tryLink` in `main.js` adopted it unasked. The wait and its advice came with [one link for each document](../one-link-for-each-document.md). A letter that waits for confirmed rules could make it last for hours.

**Fix.** A good link waits two seconds for the last one's work. Then the tab drops it, and only then advises a new tab. It finishes that work hidden, and ends on the locked screen.

The first try lost that work at a reload, as `handover.test.js` showed: the page that was being left refreshed once more, and took back what it had just stored. `keepOverReload` now gives that only once in a document.

**Test.** `tests/bugs/page/waiting_link_opens_for_last_person.py`.

**Cost.** The second person must open the link again, as two tests of `handover.test.js` now do. A link that cannot be tried, because the office is down, still waits for it.
