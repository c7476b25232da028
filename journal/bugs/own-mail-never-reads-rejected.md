# Mail that an office sent to itself never reads `rejected`

**Open.** Found by an independent tester (a model), by reading. It came with bd698029, which sends rejections as parcels. 0.6.0 passes.

**Promise.** `rejected` is "That program turned it down" (docs/api.md). The sender's copy is erased once it hears of that (docs/store.md).

**Trigger.** Plain use. One program of an office sends a form to that same office, and another rejects it.

**How it shows.** The rejection gets 204. The message reads `delivered` for good, also after a restart. Its copy is never erased, and counts against the outbox and its channels.

**Cause.** `Mailroom::dispose` in `crates/protocol/src/mailbox/mailroom.rs` refuses a parcel whose sender is its addressee. So the words never arrive, and the cursor calls the message uncollected until they have.

**Fix to try.** Open such a parcel if its carrier is this office too.

**Test.** `own_mail_never_reads_rejected.py`
