# Damaged mail was never sent again by mailbox

**Found by.** An independent tester (a model).

**How it showed.** After three shifts of each office a message was still `damaged`, if its sender wrote on that channel as each shift began.

**Cause.** Only a refused inquiry made the sender seal it again, and a start that seals mail makes no inquiry. Receipts listed the damage, and nothing read that.

**Fix.** A receipt's damage recalls the message, once in each start. A receipt that is older than the cure can so cost one needless copy.

**Tests.** `mailboxes/damaged_mail_is_never_healed.py`.
