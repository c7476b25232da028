# A waiting letter that is erased for good comes back as a draft

**Found by.** An independent tester (a model), on real processes. It is open.

**Promise.** Erase now asks "Erase for good? This cannot be undone."

**How it shows.** A letter to a group waits for the office's link. Its writer removes and erases it in the same tab. Seconds later its words are in Drafts again, and a notice blames another tab.

**Cause.** The tab still tries to send it. `Draft.send` stops for a removed draft, but the office answers `busy` before it looks for a removal. Once the draft is gone, the tab takes that for a conflict, and saves its copy anew. The wait came with [confirmed rules for bulletins](../bulletins-under-confirmed-rules.md).

**A fix to try.** Look for the removal before waiting for the rules, and have a tab give up a draft that it has itself removed.

**Test.** `tests/bugs/page/erased_bulletin_comes_back.py`, which is expected to fail.
