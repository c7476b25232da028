# Reports after a rollback, and mail that stays held

This replaces what `watermarks.md` says is left, and its "a tombstone cannot be taken back". Each fault has a test in `reports.rs`, `forgetting.rs` or `mailboxes.rs`.

## A tombstone after a rollback that nobody notices

The restored store is, byte for byte, one that never had the message, so it must skip it. Only the sender knows better.

| option | verdict |
| --- | --- |
| Deliver it whenever the sender asks | Breaks the order. |
| Move the stored cursor back | The skips after it must stay, or a replay delivers failed mail. Forgetting would have to know of that too. |
| Every copy of delivered mail may undo a skip | A sender that is restored can then cancel it, hear that it was skipped, and still have the old copy arrive. |
| **The sender asks only once it has heard of the skip, and the cursor never moves back** | Chosen. The skips since the last delivery are the only ones that can be undone in order. |

If later mail of the channel gets there first, the message stays `lost_by_recipient`. Order and resending cannot both be had then, and the report is true.

## Needless marks

| cause | cure |
| --- | --- |
| A wiped store greeted with no name, and never said the one that it took. | It greets again, as a copied one did. |
| It took its name and stopped before it could say so. | The parcel leaves the question to the recipient, which knows whether it saw that incarnation stop cleanly. |
| A sender that had sealed for the new name greeted the old incarnation with an offer (seed 9124300). | It makes no offer until it has heard that incarnation again. |
| The sender's roster lagged behind the name that the recipient had just given (seed 718883). | It seals nothing for up to 30 s while the two differ. Waiting longer could stop mail, since the name may be the older. |
| A small message's split overtook a large one's, and doubt went by the highest position (seed 9113066). | Doubt stops at the first pending message that never left, since nothing after it can have been shown. |

One kind cannot be cured. Mail that was sealed for a store which is then lost may have been shown by it. That store's record is gone, and the mailbox's word counts for nothing. Seed 9186732 was of this kind.

## Warnings

Both offices worked out whether the recipient had gone back, and only the recipient's copy of the rule knew of watermarks. The sender's also compared a late ack with what a newer receipt had told it.
Now the recipient judges the offer, and says so in its answer.

A lost store was reported at each start: four times and three, in a test with five restarts. Each end now stores which lost incarnation it has dealt with. That also ends the claim of an
epoch at every start, and the exception that tombstones needed for it.

## Held mail, with both offices online

Waits of 35 to 50 s in the outside check had one cause. A mailbox had lost a parcel, and its sender left the mail to it while the recipient was "fetching", which any share from the mailbox made true.
Any news in any channel renewed the limit of 120 s.

| option | verdict |
| --- | --- |
| Count only parcels as fetching | Other senders' parcels, or a lying mailbox, still hold it up. |
| Always send directly too | A thin link carries a night's mail twice. |
| **Wait only while this sender's held mail keeps arriving** | Chosen: 3 s and the time of its largest message, and urgent mail not at all. The tuning value went. |

The price: mail behind other senders' parcels at the mailbox is sent directly, and crosses the link twice.

## A recipient that always comes late

Mail was sealed again only once the recipient had found it missing, and the new copy expired before its next visit.

| option | verdict |
| --- | --- |
| The mailbox keeps parcels until it needs the room | Also serves two offices that are both rarely on. But sealed mail would lie there without end, for whoever later seizes the recipient's key. |
| Renew every 20 days | Sends a day's mail twice each time, though the recipient comes daily. |
| **Renew after 20 days with no receipt** | Chosen. It costs one stored time for each recipient. |

## An old channel number

Mail that 0.3 keyed has the unkeyed number in its recipient's cursor, and no other in its payload, so offers must use that until it has settled. But new mail of the channel kept the number until a
start with none unsettled, which a busy channel never has. It now changes at the first moment with none. `stream-numbers.md` feared two numbers in one incarnation. They can be misordered only by
replaying mail that had settled, which needs both disks to go back or a folder copied back, as the promises already say.

## What the seeds found meanwhile

- **A wrong guess.** The first cure of seed 9113066 took a train's last message for the only one that was keyed, so repeats went unmarked. Every directed test passed, and one mailbox seed in 200 failed.
- **A share with no stored ledger (5002955).** A message came by mailbox and was collected while its train was being split. The store keys no settled message, and the train left all the same.
  Withdrawals had been guarded against, and receipts not. Now a train that has no permit is dropped if any of it is no longer owed.
