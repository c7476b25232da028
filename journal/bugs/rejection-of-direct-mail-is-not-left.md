# The rejection of mail that came directly is not left at the mailbox

**Found by.** An independent tester (a model).

**Promise.** A message that its recipient turned down reads `rejected` (docs/api.md).

**How it shows.** A recipient with a mailbox collects one form and rejects another while their sender is off. In its next shift the sender reads `collected` and `delivered`. It hears of the rejection only after one more shift of each. Under 0.6 it heard of both.

**Cause.** It came with bd698029. Only a sealed header of this version brings the reply key of a sender that names no mailbox. With no key, `send_rejection_note` leaves nothing.

**A fix to try.** Give the key by the direct route too, in a parcel, or put a key in every profile.

**Test.** `mailboxes/rejection_of_direct_mail_is_not_left.py`. The bug is open.
