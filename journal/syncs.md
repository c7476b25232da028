# The syncs of a message

**Decision.** Receipts ride on the next commit, and a checkpoint does not sync a log that is synced already. Relays also synced news of mail in batches, and a message then took 14.6 syncs where it took 18.5.
**The batches [weakened a promise, and are undone](bugs/relays-power-cut-hides-rollback.md).** The figures below include them. Without them the sum comes to about 16.6, which was not measured.
**The target of 9 is missed.** Its four confirmed steps take 11, and each way below that was unsafe or too large to finish.

All runs are of real processes on 10 cores and one ext4 disk with no journal, on a machine that others kept busy, with no link-time optimisation. A preloaded library logged each sync and write from the first message on.
Every run read all its mail, with no breach. **None was large enough to swamp the disk, so none shows a gain in p99.** [Earlier runs at full size](figures-0.5.md#the-relays-sync-alone) put that mostly down to the relays' syncs.

## Where they went

`variants.py plain --seed=7103 --offices 300 --relays 120 --seconds 20 --load 3`, which has 3,494 messages:

| syncs a message | before | after |
| --- | --- | --- |
| `store.db-wal` | 6.69 | 5.51 |
| `commits` | 5.52 | 4.99 |
| `bodies` | 2.95 | 2.96 |
| relays' `starts` | 2.10 | 0.07 |
| `parity` and `store.db` | 1.18 | 1.08 |
| **all** | **18.45** | **14.60, 14.60** |
| KB written | 688 | 669, 668 |
| p50 to `accepted`, ms | 6.7 | 5.8, 6.5 |
| p99 wait, ms | 2,233 | 2,251, 2,242 |

The relays' part grows as offices send less often. At the mission's load it fell from 5.18 to 0.35 (seed 7102, 240 relays, 60 s), and in a network's first 10 s from 10.78 to 0.42 (seed 7101).

## Each change

The gains are read from the counts by file, and not from a run of each alone.

| change | gain | cost |
| --- | --- | --- |
| Since undone: a relay writes news at once, and syncs it within 5 s. It syncs a new start at once, and all as it stops. | 2.0 to 10.4 syncs | A relay's power cut can take 5 s of news, where it took milliseconds. No answer ever waited for that sync, and a relay that leaves takes all of it. A kill takes nothing. |
| `delivered` and `collected` wait up to 250 ms for another commit, unless a client asks after that queue. Only `delivered` did, for 30 ms. | 0.53 commits, so 1.3 syncs | A list shows a receipt that much later, and the spare is erased that much later. |
| SQLite's sync of the log before a checkpoint is skipped if the connection has synced all that it wrote. | 0.54 syncs | |
| A commit's frames are one write, and its padding another. | 2.1 writes for a delivery's 7.2 frames, which had one each. Counted in the store's tests, and not in the runs above. | |

## What failed

**A longer log**: "Let small commits fill more of the log before a checkpoint", and its revert. A checkpoint takes three syncs, so it waited for 200 frames as well as nine commits. One binary, in turn:

| | nine commits | 200 frames |
| --- | --- | --- |
| syncs a message | 14.60, 14.60 | 13.31, 13.27 |
| a sync of the log, ms | 0.84, 0.95 | 1.24, 1.38 |
| in all syncs, ms a message | 12.0, 13.4 | 14.9, 16.6 |
| p50 to `accepted`, ms | 5.8, 6.5 | 7.4, 8.2 |

The guess that fewer syncs mean less waiting was wrong. A log that still grows syncs more slowly, as [it did before](store.md#tried-and-left-out). Other files' syncs were slower too, so part of this may be the machine.
An office that has run for an hour no longer grows its log, and should gain. Filling the log with zeros at the first start was not tried.

## The roofline

A commit needs two syncs in order, since only a count that follows the log tells a torn write from lost data. Content needs a third, since it lies in another file.

| step | commits a message, late in the run of seed 7102 | syncs |
| --- | --- | --- |
| accept; key; deliver | 2.97 | 8.9 |
| collect | 0.98 | 2.0 |
| a receipt that found no company | 0.56 | 1.1 |
| a pair's first contact since either started | 0.35 | 0.7 |
| a stamp | 0.34 | 0.7 |
| checkpoints | | 1.7 |

| way further | would save | verdict |
| --- | --- | --- |
| Do not sync `commits` | 5.0, measured: 8.35 with the longer log. The wait did not move. | It brings back [a silent loss](bugs/weaker-11-power-cut-damages-synced-log.md). This is how 0.4 had 9. |
| The count and the sums in the log's own file, under one sync | 5 | Two bad blocks in the last commit would pass for a torn write. |
| Key in the commit that accepts | 3.3, and 4 ms | Not built. The office would hear of mail that is not durable, and has no way to take that back from its offers, its loads or the relays. Keying without telling it would give up trains and stock. |
| A copy of the commit's frames in `bodies`, so that one sync covers both | 3, and 3 ms | Not built. It looks sound, but writes the frames twice, and a start would have to merge two logs. |
| One count for accept and key | 1 | `accepted` would wait for five syncs. |
| Store no stamp while the outbox is empty | 0.6 | Not built. A stamp that is held over a pause of the machine bears out wrong dates. One that is dropped has later dates called estimates. |
| Receipts wait for seconds | up to 1.1 | Collected mail is to be erased within about a second. |

The third and fourth together would give about 9.
