# By mailbox, nothing asked after mail behind 32 kept queues

**Found by.** An independent tester (a model).

**How it showed.** A cancelled note stayed `overdue`, and a collected one `delivered`, through three shifts of each office.

**Cause.** A header asked after pending queues and then always the oldest, and counted as asking after its whole stream.

**Fix.** A header asks after its own queue first. Only the queues that it names count as asked, and inquiries ask after the rest, 320 at a time. A stream with over 32 queues so costs one more parcel at each start.

**Tests.** `mailboxes/cancel_by_mailbox_stays_overdue.py`, `mailboxes/mailbox_never_asks_after_later_mail.py`, and the sweep `sim/full_tables.rs`.
