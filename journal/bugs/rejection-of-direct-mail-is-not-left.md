# The rejection of mail that came directly is not left at the mailbox

**Found by.** An independent tester (a model).

**Promise.** A message that its recipient turned down reads `rejected` (docs/api.md).

**How it shows.** A recipient with a mailbox collects one form and rejects another while their sender is off. In its next shift the sender reads `collected` and `delivered`. It hears of the rejection only after one more shift of each. Under 0.6 it heard of both.

**Cause.** It came with bd698029. Only a sealed header of this version brings the reply key of a sender that names no mailbox. With no key, `send_rejection_note` leaves nothing.

**Fix.** An office that lacks a key says so in its control frames. The sender's next offer brings its public X-Wing key, which is stored: 1.2 KB for each such pair. The 32-byte secret would be cheaper, but control frames pass single relays. Mail delivered before any such offer, as under 0.6, still waits a shift more.

**Test.** `mailboxes/rejection_of_direct_mail_is_not_left.py`.
