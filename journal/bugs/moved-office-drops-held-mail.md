# An office that is moved to a new disk drops the mail that was held for it

**Open.** Found by an independent tester (a model) in 0.7.0. 0.6.0 fails the script too.

**Promise.** "Mail arrives in the recipient's next shift" (docs/mailboxes.md).

**Trigger.** Plain use. The `data` of a cleanly stopped office is copied to a new disk, with `cp -a`.

**How it shows.** The mailbox is emptied, nothing reaches the inbox, and the office logs no warning. The mail comes once its sender is on again, so none is lost.

**Cause.** Not traced in the code. The copy seems to count as a restore, after which [all held mail must be sealed again](../sealing-keys.md). The guide does not say that of a restore either.

**Test.** `mailboxes/moved_office_drops_held_mail.py`
