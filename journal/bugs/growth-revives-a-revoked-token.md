# A revoked token works again at a new member

**Found by.** An independent tester (a model) in 0.7.0.

**Promise.** A revoked token stays revoked, and one whose file comes from a copy loses its secret (docs/operations.md).

**How it shows.** A token is revoked. The saved files and a copy of `data` are put back into the same folder, and the token still gets 401. The office then gains a member. There the token reads new mail.

**Cause.** Two faults meet. `revoke` leaves the file's id in `tokens-in-use`, so `have_moved` (crates/api/src/access/tokens/restoring.rs) takes any revocation since the last start for a move, and the copy keeps its secret. Only the `.ended` mark then refuses it. `take_in` (tokens/manage.rs) does not look at that mark, and no other member has it.

**Fix.** `TokenFiles::record` gives no record of a token that has ended, so no caller can forget to ask.

**Test.** `access/growth_revives_a_revoked_token.py`
