# Shares of a message that will never be finished stayed for a day (K35)

**Found by.** The project's own documents, and the outside check's `erased`.

**Cause.** Mail can be withdrawn, or lost with its sender's disk, and no offer need follow.

**Fix.** Once shares have stopped, the recipient asks their sender, and erases them if nothing is owed.

**Test.** The simulator's `the_logged_shares_of_a_message_are_erased_when_it_fails_or_is_abandoned` and `logged_shares_are_erased_soon_after_their_sender_has_lost_its_disk`.

**Still open.** That takes a direct answer. If the sender has lost the message, and writes only by mailbox since, the shares stay for their day.
`shares_of_mail_that_its_sender_has_lost_go_once_that_writes_by_mailbox` is expected to fail. No fix was tried.
