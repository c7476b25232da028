# One flipped bit in a mark stopped all the page's lists

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** Damage to a Removed mark made every folder answer 500 `corrupt`, also after a restart. Damage to a draft's file did the
same to Drafts.

**Cause.** The index and the lists passed the error of one record up as that of the whole request.

**Fix.** A damaged mark counts as absent, so its item is shown again and is not erased. A draft's damaged file reads as not fully attached.
A letter whose own record is damaged is listed as damaged.

**Test.** `tests/bugs/page/damaged_mark_stops_page.py`, also with `--draft`.

**Cost.** The mark is lost: a removed item comes back, and a read one is unread.
