# A share log stayed after its message had come by mailbox

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A large message was half received, and then came by mailbox and was collected. Its shares stayed in `data/arriving-*`.

**Cause.** A sealed delivery discarded only a copy that was already whole. And a transfer that was begun twice had two logs, of which only one was
remembered.

**Fix.** A sealed delivery drops every transfer whose messages have all come. Logs are kept by their names, so all of a transfer's are erased.

**Test.** `tests/bugs/mailboxes/share_log_outlives_mailbox_delivery.py`, and the simulator's
`held_mail::shares_of_a_message_that_then_comes_by_mailbox_leave_the_share_log`.

**Cost.** None.
