# A restore that was cut off brought revoked tokens back

**Found by.** An independent tester (a model).

**How it showed.** At a lone member, a killed restore left a store that served as a member, with the backup's tokens. Seen once each: a
cut-off restore on which the office started empty, and a failed one that left lists with no content.

**Cause.** The store was built in place, in several steps that could each be started on, and `member.toml` went last.

**Fix.** It is built in `data/restoring`, and no office starts while that is there. The seat is removed, and one rename then puts it in
force. A repeat clears the folder. A rename that a power cut left with both names no longer shreds the only copy.

**Test.** `no_office_starts_on_a_restore_that_was_cut_off_and_it_can_be_repeated` and `a_rename_that_left_both_names_erases_nothing` in
`store/tests/replacing.rs`; `tests/bugs/access/killed_restore_revives_token.py`.

**Cost.** None.
