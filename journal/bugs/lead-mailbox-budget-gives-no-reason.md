# Mail that waited for a mailbox's budget read `recipient_unreachable`

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The recipient was off and its mailbox's monthly budget spent. Nothing at the sender said why the mail was not `held`.

**Cause.** A message's reason came only from the conversation with its recipient.

**Fix.** It reads `mailbox_full`, for which the guides now name the budget too. Among members, only if one holds both conversations.

**Test.** `tests/bugs/mailboxes/mailbox_budget_gives_no_reason.py`, which failed before the fix.

**Cost.** None.
