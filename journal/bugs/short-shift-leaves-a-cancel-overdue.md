# Cancelled mail stays overdue if its recipient needs two shifts for the mail before it

Found by an independent tester (a model) in 0.7.0. It came with ad284d78: in 0.6.0 the cancelled parcel itself made the skip.

**Promise.** `overdue` mail "becomes `delivered` or `failed` when the recipient answers" (docs/api.md), and a sender hears in its own next shift (docs/mailboxes.md).

**How it shows.** A note behind a held report is cancelled. The recipient takes two shifts to fetch the report. The sender then reads the report `collected`, and the note `overdue` for another round of shifts.

**Cause.** A restart loses `Opener::tombstones`. The stored write-off is skipped only when a later parcel of its queue comes, and there is none.

**Fix.** After each delivery, a run that is written off at the cursor is skipped.

**Test.** `mailboxes/short_shift_leaves_a_cancel_overdue.py`
