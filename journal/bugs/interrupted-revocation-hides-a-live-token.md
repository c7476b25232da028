# An interrupted revocation hides a token that still works

Found by an independent tester (a model). It is open.

**Promise.** Scoped tokens hold alike at all members.

**How it shows.** A member is killed during `token revoke`, which has no answer. Back up, it leaves the token out of `token list` and answers it with 401, so the revocation looks done. At the other members the token reads new mail, for good.

**Cause.** The [mark outside `data`](old-data-of-a-lone-member-revives-a-token.md) is written before the revocation is in the log, and only that member sees it. Version 0.6 has no such mark, and passes.

**Fix to try.** A member that finds a mark beside a living record proposes the revocation. Or write the mark after the commit, and before the answer.

**Test.** `access/interrupted_revocation_hides_a_live_token.py`
