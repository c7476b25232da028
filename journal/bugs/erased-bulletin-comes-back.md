# A waiting letter that is erased for good comes back as a draft

**Found by.** An independent tester (a model), on real processes.

**Promise.** Erase now asks "Erase for good? This cannot be undone."

**How it showed.** A letter to a group waits for the office's link. Its writer removes and erases it in the same tab. Seconds later its words are in Drafts again, and a notice blames another tab.

**Cause.** The tab still tried to send it. `Draft.send` stops for a removed draft, but the office answered `busy` before it looked for a removal. Once the draft was gone, the tab took that for a conflict, and saved its copy anew. The wait came with [confirmed rules for bulletins](../bulletins-under-confirmed-rules.md).

**Fix.** The office looks for a removal before it waits for the rules, as well as after. A removal and an erasure may both fall within one wait, so a tab also gives up a draft that it has itself erased.

**Test.** `tests/bugs/page/erased_bulletin_comes_back.py`.
