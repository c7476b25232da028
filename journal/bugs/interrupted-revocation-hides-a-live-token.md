# An interrupted revocation hides a token that still works

Found by an independent tester (a model). It is fixed.

**Promise.** Scoped tokens hold alike at all members.

**How it shows.** A member is killed during `token revoke`, which has no answer. Back up, it leaves the token out of `token list` and answers it with 401, so the revocation looks done. At the other members the token reads new mail, for good.

**Cause.** The [mark outside `data`](old-data-of-a-lone-member-revives-a-token.md) is written before the revocation is in the log, and only that member sees it. Version 0.6 has no such mark, and passes.

**Fix.** The mark is written after the commit, and before the answer. A kill between the two leaves no mark.

**Test.** `access/interrupted_revocation_hides_a_live_token.py`
