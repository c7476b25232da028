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

## What 100,000 wide seeds left

**False marks (8050123, 8051228).** A folder that is copied back greets under its old store's name, and claims an epoch a second later. The sender read a name only when it adopted an
incarnation. When the recipient then went away, the roster named another store than the contact did, so all that was keyed was put in doubt.

| option | why not, or why |
| --- | --- |
| Name no store until the roster is confirmed | The marks stay, and only gain an excuse. Plain restarts would get them too. |
| The sender takes a new epoch for the living incarnation's | It may be a predecessor's, and then the mark is needed. |
| **The recipient greets again, until a frame is echoed** | Chosen. It is the same word that a later adoption would have had. What was sealed for another name stays in doubt. |

`mail_offered_to_a_restored_office_is_not_marked_when_it_goes_on_by_mailbox` had three false marks before, and both seeds now pass. The 100,000 were not run again.
A needless mark remains if the recipient stops before that greeting arrives, or if it first greeted with no name, as a wiped store does.

**Mail that did not settle.** Each seed passes with one limit lifted, and nothing was changed.

| seed | cause | with the real limit |
| --- | --- | --- |
| 8045579 | Slow, not stopped. A `quota_for_receipts` of 7 KiB holds one receipt of 24 queues a day. | 4 MiB holds hundreds, of 320 queues each. |
| 8096220 | A stop. The one receipt is 6,314 bytes and that quota 6,144, so the mailbox refuses it each day. | No receipt comes near 1 MiB, the least that a mailbox can be set to hold. |
| 8050396 | A stop. Each parcel takes 270 s at 400 kbit/s with 66 shares, so the first has outlived a `parcel_life` of 781 s when the recipient comes. The rest are refused for the gap, and all go again in the same order. | The recipient must each time come over 30 days after the first parcel was left. |

**`superseded` after two wipes (8041246).** The message was accepted 1.1 s after the second wipe, before an epoch was held, and the office was killed 0.2 s later. That is [the price](#the-price).
The simulator's client does not wait for the epoch as the API does, so a real office meets it only when that wait runs out.

**A false `inbox_rolled_back`.** A restored sender offers queues that it knows as delivered, and the recipient read a forgotten cursor as one at zero. It now does not warn for a queue that a watermark
may cover, which includes every ended incarnation once there is a floor. The price: a real rollback that shows only in such queues does not get this warning.

**A false `collected` (9134406).** `Queue::read` takes delivered mail that is skipped below a watermark to have been collected. Here the recipient was restored to a copy that had a later floor
and never held the message. The sender withdrew it as `superseded`, and then read the skip so. That inference now leaves out what the sender has withdrawn, which stays `delivered`. The seed failed before, and is a test.
