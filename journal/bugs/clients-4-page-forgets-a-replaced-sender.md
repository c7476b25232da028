# The page dropped its warning on a thief's mail

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** After `delegate revoke` and `delegate succeed`, `/v1/inbox` marked the old key's mail and the page did not.

**Cause.** The rule was written twice, and the page's copy did not compare the key. It also looked only at a letter's first message.

**Fix.** One function, `inbox::is_sender_revoked`, applied to every message of an item.

**Test.** `tests/bugs/page/page_forgets_revoked_sender.py`.

**Cost.** None.
