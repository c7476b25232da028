# Forgetting cursors

## The problem

A recipient kept 1,024 cursors for a sender, and forgot the oldest with no record. Three faults followed, each reproduced in the simulator on 0.3:

| do | got |
| --- | --- |
| Held mail goes directly, many channels follow, and the mailbox returns | Two of two delivered messages came again. |
| 100 channels and 13 restarts while the recipient is away | 158 of 1,300 were read, and reported lost. |
| The table shrunk to 4 to 12 | One explorer seed in five: repeats, false marks, and mail that stopped for good. |

The table also only grew until it was full. By its layout that is about 250 bytes a cursor, or 770 MB at a hub whose 3,000 offices restart daily for three years.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Never forget, and read cursors from the disk | Every offer would wait for a read, and a stolen sender could fill the disk at no cost. |
| Forget the oldest, under a watermark for each incarnation | Safe, but a slow channel's message then lies below the watermark and fails. The 13 restarts would do that. The watermarks also need a limit of their own. |
| A watermark by position | A channel that returns goes on from its old, low position, and would pass for a replay. |
| A watermark on a count of sealings | Stops replays, but the sender seals again what it has not heard of, and that repeats. |
| The sender lists a floor for each open incarnation | Up to 12 bytes for each in every offer, and the recipient still cannot order incarnations. |
| **The sender says when everything older is done, and the recipient keeps one floor** | Chosen. One incarnation and one number for each sender, for ever. The floor takes the place of each forgotten channel's last delivery, so the proofs of order that already existed do the rest. |

Safety rests on the watermark alone. The sender's word only decides whether forgetting is free. So the second option remains as the fallback, at 4,096 cursors,
for a sender whose word never comes because one message is never collected.

With that fallback alone, and a table of 24 to 48, none of 1,100 seeds repeated or reordered a message. But 70 failed mail that could have arrived, and 23 stalled, most likely on an offer with more
queues than the table. With the sender's word, and 4 to 12 cursors kept, none of 2,750 seeds did either, but for the price below. The real table holds twelve offers.

## Details that mattered

- A sender holds positions in memory, and the watermark is in message numbers. Two samples for each queue bound those (`SeqBounds`).
- A skip does not show the numbers that it passes. A cursor that ends in one is forgotten only after a later offer has bounded them, or its incarnation has ended.
- The recipient takes a floor only from the incarnation that it last had mail from. One that accepted no mail may drop out of its store's list of starts, and nothing could then be proved to follow it.
- A parcel may be older than mail that came before it, so its word counts only if it proves itself later than every cursor.

## The price

Mail that a wiped or rolled-back store accepts before it has an epoch, and holds over a restart, cannot be proved later than the floor. It failed as `superseded` before too, but only in
channels that had had mail. A restored sender hears `maybe_delivered` for queued mail that has been forgotten, where 0.3 said `collected` for 16 times as many queues, and guessed beyond that.

## Wrong guesses

- "Delivered, and now said to be skipped, is lost." After a restore it has most often been collected. It now stays `delivered`. One wide seed in 2,200 found it.
- "What does not fit in a frame follows in the next." Once seeds could shrink frames, 33 of 1,300 failed. Sealed receipts dropped the rest and told of the same first queues each day; ragged queues used up an
  answer's ranges; and an offer with a stream in every place never listed an ended queue. Each could happen at 320 queues.
- "A tombstone cannot be taken back, so nothing can be done." It can be tied to the recipient's epoch, which rises when a folder is found to have gone back. Delivering past the cursor would
  also cover a rollback that nobody notices, but only until later mail overtakes it, and needs a second way into the inbox.
- "A mailbox keeps a parcel for 30 days." After a restart it kept it until the recipient gave its word, which an office that has closed never does.

## Found by wide seeds afterwards
- A cursor that was made again must still report the floor, or a restored sender reads delivered mail as skipped (51418).
- Refusing withdrawals from before the recipient's epoch can loop. If a peer's last mail from a restored office has no
  epoch, that office claims one at every start until it writes to the peer, and so refused every round (8001595). Such
  a claim no longer counts. The cure at the root, not built: store that the claim has been made for that message.
