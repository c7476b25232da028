# A store that may have gone back no longer guesses that all is well

## The problem

Three places took the hopeful reading of a doubt, and each had a test that was expected to fail.

| the guess | what it cost |
| --- | --- |
| A sender that may lack rows took a run that it could not check for its own. A repair erased digests to the same end. | A thief with the store made true mail read `delivered` or `collected`. |
| A recipient took a crash that the relays bore out for a plain crash. | After a rollback within 30 s of a delivery, a mailbox's replay was unmarked. |
| A parcel for a store or key that the office lacked was dropped in silence. | A restored or moved office waited for mail with no sign of why. |

## Arrivals

Only a digest proves an arrival. By itself that makes a plain restore report collected mail as `maybe_delivered`, since a backup
[can end anywhere](bugs/thief-with-the-store-forges-delivery.md) in a run, and an ack had only the run's last digest. So the sender says where its rows end, and the recipient
adds runs that stop there. The count of collected mail, its ranges of numbers and the command that passed a message on their word are gone.

| where the digests could lie | cost | verdict |
| --- | --- | --- |
| A row for each delivery | A table, its pruning, and a read between an offer and its ack, which today needs none | Exact for any backup. Not built. |
| The last few thousand in the cursor | A cursor is rewritten with each delivery: 16 KB for 2,000 | No |
| More runs in the trail, with no new field | A receipt repeats 32 positions, and would bring a run of 14 bytes for each | No |
| The last 64 as runs | 1.5 KB of memory a cursor, so 290 MB for 3,000 senders with 64 busy cursors | No |
| The last 64 as digests, with a bit for each link | 512 bytes a cursor | Chosen |

Those sizes are worked out, and speed was not measured. A forgotten cursor leaves its digests in the watermark, up to 1,024 for a sender.
Since a digest covers all before it in its run, the limit is on the mail that follows the backup's last, and a backlog of any length is proved.

**What changed for users.** After 64 later messages in a channel, a restored sender says `maybe_delivered` of what waited in its backup. Version 0.7 said `collected`, with no proof.
It says so after one, if its recipient still runs 0.7. In three cases it is now exact where 0.7 doubted: forgotten mail that is past its deadline, whose channel was used again, or whose start stopped cleanly.

**A receipt that is older than the question.** With mailboxes, a receipt from before the restore is the first thing that a restored sender hears, and its runs prove nothing. Failing the mail on it would
waste the answer, and waiting for ever would stick with a recipient of 0.7. So an ack repeats the end that it has heard, or zero, and 0.7 leaves the field out.

**A first design had the recipient leave out** the runs past the end. A replayed header with an old end would then have hidden true proof. Now the end only adds runs, and the sender drops those that it cannot check.

**A mistake.** The offer's field was first number 23, which the test of a newer peer uses for a field that nobody knows.

**Logs of 0.7** keep their effects. The flag in their evidence is still read, and nothing sets it.

**Checkers.** Both of the lab's called this doubt a breach, though the promises allow it. At first the simulator's allowed it only after 64 later numbers in that channel which the restored disk lacks.
The record's allowed it only for a message that a restore brought back from before it was read.

## Replays

A start that follows a crash marks all mail that was sealed until it hears the time. This was [rejected before](bugs/known-14-mailbox-replays-after-rollback.md), and
[a test](bugs/marks-held-mail-after-a-power-cut.md) demanded no such mark: an office whose shifts all end in power cuts now has all its held mail marked.
But the mark says "may have been shown", and that disk is the one that a rollback leaves.
Explorer seeds 59 and 71 then marked mail that was sealed after the restart. The checker now allows that until the office has heard the time, and for 2 s more.

| set aside | why |
| --- | --- |
| No mark if the run had told the relays all its news | The next delivery is shown before they hear of it. The gap shrinks from 30 s to a moment, and stays. |
| The same, and the first parcel after a quiet spell waits for the relays | Sound, and would spare those offices. It is one more mechanism, and was not built. |
| Each process asks whether the start before the living one crashed | Written first. A member that restarts within that start would have marked mail afresh, so the store's `Start` notes it once. |

## Dropped parcels

Both silent cases warn `held_mail_dropped`, but only for messages. The old text told the reader to ask for the mail again, which here would bring it twice, so the warning has a cause.

## Tests

The simulator's `proofs`, `a_replay_after_the_rollback_of_deliveries_that_no_relay_heard_of_is_marked` and `a_members_restart_marks_no_held_mail_though_all_once_lost_power`;
`a_thiefs_later_mail_covers_no_forgery_from_a_sender_that_may_have_gone_back`; the scripts `restored_sender_fails_collected_mail`, `restored_sender_and_07`, `lost_row_fails_earlier_mail` and the two `office_drops_held_mail`.

## What an independent tester (a model) tried

**All three allowances were wider than the design.**

| allowance | what it also excused | now |
| --- | --- | --- |
| Doubt after a restore, in the simulator | It counted numbers, which other channels use up too, and from the message, so a backlog counted. It gave cause for any `superseded`, also with no doubt. | Only `maybe_delivered` for delivered mail, 64 positions past the last of its run that the disk has |
| Mail sealed before a crashed office heard the time | `maybe_delivered`, and marks on mail that came directly | Only the mark, on mail from a mailbox |
| Doubt after a restore, in a record | Any message that the restore brought back | Only if 64 more messages or pieces of that pair follow |

The planted bugs `SendersEndIgnored` and `ReplayDoubtNeverEnds` show that the first two still catch a needless doubt or mark.

**No wrong fate was found** in 42 drawn histories with files, cancels and rejections on both sides of a backup, 12 of them by a mailbox.
A member that fails within half a second of an inquiry takes the sender's end with it. The answer then comes a shift later, and is right.
Killed members of 0.7 replay a log of deliveries, receipts and forgotten cursors (`log_of_07_with_receipts_and_watermarks`). No real log with `PassCollected` was tried.

**The digests cost more than was worked out**, since a row gives a number up to ten bytes. A store in memory took and collected notes of 300 bytes, 100 in a commit,
from cursors that had 64 deliveries each. It was a development build on a busy machine, with three runs of each.

| form | row, bytes | 1 sender: µs a message | 3,000 senders: µs | and bytes written |
| --- | --- | --- | --- | --- |
| No digests | 73 | 19, 18, 19 | 33, 30, 40 | 18,400 |
| As numbers | 695 | 19, 21, 18 | 46, 44, 53 | 23,300 |
| Eight bytes each, changed in place | 594 | 17, 19, 21 | 52, 47, 53 | 23,100 |

From those sizes, a page holds 5 busy cursors and not about 45, and each takes 512 bytes of memory beside its 232. With 3,000 senders of 64 busy cursors that is 98 MB.
The 13 µs are under 1% of a hub's 1.6 ms for a note, and about 6% of the 204 µs of a crowd on one core. No whole hub was measured.
A collect rewrites no cursor, and the members' log carries digests only in a watermark: by estimate 10 to 20 KB at its limits, for every 32 forgotten cursors.

The fixed width was committed and taken out again. These were not built:

| smaller form | why not |
| --- | --- |
| 16 positions | A quarter of the cost, but doubt after 16 later messages |
| Half of each digest | A thief with the store could search for a match. |
| A fingerprint of 32 bits under the recipient's secret | Half the cost. The sender would have to ask with its digest, which is a new exchange. |
