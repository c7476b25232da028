# Full tables, and whose turn it is

**Problem.** Testers found ten bugs at a conversation's limits. Offers, acks and receipts each cut their lists in their own way, and most began again with the same queues each time.

## The sweep

`crates/lab/tests/sim/full_tables.rs` fills 8 tables by 5 routes. It drains each by collecting or rejecting, with and without a kill that loses the news. Every fate must then be right at the sender, and later mail must arrive.
The limit on cursors is shrunk to 48 or 16, and the others are real. Before the fixes 88 of the 160 cases failed, and now none does. CI runs every seventh.

    cargo test -p splitmesh-lab --test sim full_tables -- --ignored

It does not find the thin recipient's stall or the damage that a mailbox never healed. Their scripts do.

## Turns

One rule holds: a list goes on from the first queue that the last did not finish. Offers, direct news, sealed receipts and texts keep that place in a `Pager`.
Inquiries cannot, since a laptop forgets its place each night. So each start asks after every queue once, in as many inquiries as that takes.

A page has one queue for each 8 kbit/s of the thinner uplink, from 8 to 320. A recipient may forget settled cursors only within the page, since it knows nothing of the others.

I weighed paging the streams that have mail to deliver too. A stuck stream would then cost all others their turns, so each keeps its place. With 300 such streams an offer is still several KB.

## The table of cursors

A watermark is one number for a whole start, so it shuts out that start's waiting mail too. The sender now names its oldest owed message, and the recipient forgets only what is older.
Cursors that are merely too young to go have room of their own, and the oldest message's stream has more, so the table cannot lock itself.

That room was first as large as the table. With a table of 16, by mailbox, 90 channels had not drained in time. It is now at least as large as the number of streams that can be busy at once.
The room for urgent mail had the same flaw: cursors are made at the offer, so a whole offer's worth can pass the limit before any holds mail.

**Still a limit.** 4,096 queues with uncollected mail make new ones wait, now as `recipient_full`. Keeping cursors on disk was not tried. Each delivery is decided in memory, and without a bound a stolen office could fill that.

**Tried, and undone.** Cursors with uncollected mail were left out of the count, so that only the inbox's disk bounded them. No queue then waited. But a stolen office's 32,000 notes took 9.7 MB of memory,
about 300 bytes each with no bound, and each took longer than the last. `queues_with_uncollected_mail_are_limited_too_and_go_on_once_it_is_collected` failed. A fix must load cursors from the store on demand.

## Order by number

| option | flaw |
| --- | --- |
| Name only the starts that had mail for this recipient | A daily writer's first urgent note in 135 days is still refused. |
| Store each channel's last start at the sender | It has no bound, and a store of 0.6 has no such record. |
| Name all starts | Ten years are 33 KB in a header. |
| Compare starts' numbers | A disk that goes back numbers its starts again. |
| **Compare numbers only beyond the 128 that are named** | The same, but only for a disk that goes back over 128 starts with mail. |

Only the last was built. Its numbers do not count if the roster shows a later epoch than the header's. Nor do they if that start has delivered directly to this incarnation, and the header's store never met it.
What is left needs all of these: a sender goes back over 128 starts, and neither relays nor peers notice; its new mail overtakes the held parcel; and the recipient restarts before it fetches that. The old message then comes after the new one.

## Cost

An offer that owes mail is about 6 to 45 bytes longer before its padding, and a frame from an uplink under 2.5 Mbit/s about 3. These are counted from the format. No speed was measured.
