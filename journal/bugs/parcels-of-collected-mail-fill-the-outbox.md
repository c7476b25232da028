# Parcels of collected mail fill their sender's outbox while a mailbox is down

**Found by** an independent tester (a model).

**Promise.** A sender keeps a body and its key until it hears that the message is collected or has failed (`docs/store.md`). To see what fills an outbox, list `waiting` and `delivered` mail (`docs/api.md`). An old mailbox can be switched off at once (`docs/mailboxes.md`).

**How it shows.** A mailbox is down. Whenever its office is off, a sender seals up to two batches for each priority, which cannot leave. The office returns, takes the mail directly and collects it. The parcels stay, so each absence adds more.
With `outbox_mb = 32` and messages of 6 MiB, sends soon get 507 `outbox_full`, though every listed message reads `collected`. No request lists or cancels a parcel. Naming another mailbox, revoking the dead one and restarting the sender free nothing.
From the code, they go after 30 days, or cross both links in vain if the mailbox returns. With the default limit, a small disk fills first.

**Cause.** `set_progress` (`crates/protocol/src/store/outbox.rs`) settles a message whose carriage is `Deposited`, and leaves that parcel pending. `Queue::forget_copies` forgets it too, so no later recall finds it, and it no longer counts against the pace of deposits.

**Fix.** `set_progress` cancels the pending parcel of a message that settles, in the same command. It does not at delivery, since the recipient may yet lose the message.

**Left.** Parcels that an earlier version has left so are not swept, and still go at their deadline. So does that of a spare which is forgotten.

**Test.** `mailboxes/parcels_of_collected_mail_fill_the_outbox.py`.
