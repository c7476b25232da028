# A cancel does not erase the first mail of a shift

**Open.** Found by an independent tester (a model) in 0.7.0. 0.6.0 erased nothing.

**Promise.** "A cancel has the mailbox erase the message. Keep the sender on for a few seconds after it" (docs/mailboxes.md).

**How it shows.** A note is held. In its sender's next shift, a wrong file of 20 MiB and another note are held, and the file is cancelled. The mailbox keeps all of it. It crosses the recipient's link, and the note behind it misses a shift of 30 s at 2 Mbit/s. [The design](../cancels-erase-held-mail.md) names this case, and no guide does.

**Cause.** `Outbox::tombstone` sets `keeps_unsent` for the first messages of a queue, since `Cursors::expects_from` counts no write-off at a cursor that has passed nothing.

**Fixed in part.** The mailbox keeps only the first message that the tombstone lists, which is one piece of a file. Once the cursor has passed that, the rest of the run counts as passed. To keep nothing, the cursor would have to store a write-off's predecessor.

**Test.** `mailboxes/first_mail_of_a_shift_outlasts_its_cancel.py`
