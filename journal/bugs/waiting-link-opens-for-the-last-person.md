# A link that was kept waiting opens later, in front of the last person

**Found by.** An independent tester (a model), on real processes. It is open.

**Promise.** On the staff page no person sees another's letter.

**How it shows.** Amina's letter to a group waits for the office's link. Bea opens her link in that tab, which says to wait or to use a new tab. She takes a new tab, reads, closes it and leaves. When the relays are back, Amina's tab shows Bea's inbox by itself.

**Cause.** The offered token stays in the tab's storage with no limit, and `tryLink` in `main.js` adopts it unasked. The wait and its advice came with [one link for each document](../one-link-for-each-document.md). A letter that waits for confirmed rules can make it last for hours.

**A fix to try.** After a few seconds forget the offered token, and end on the locked screen once the last link's work is done.

**Test.** `tests/bugs/page/waiting_link_opens_for_last_person.py`, which is expected to fail.
