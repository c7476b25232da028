# One flipped bit in old history stopped every list of sent mail, and the page's inbox

**Found by.** An independent tester (a model).

**How it showed.** They gave 500 `corrupt` until that block was forgotten.

**Cause.** One block failed the whole list.

**Fix.** Lists leave a damaged block out, and the log gives its cursors. An audit and a bulletin's report still fail, since they claim to be
complete.

**Test.** `a_damaged_block_of_history_is_left_out_of_lists_but_fails_an_audit` in `store/tests/damage.rs`;
`tests/bugs/damage/damaged_history_hides_mail.py`.

**Cost.** None.

**What we got wrong, and what is left.** This did not cover [a malformed page](tools-4-bad-history-page-stops-page.md) of the history's own
tables.
