# One log under SQLite

**Decision.** The record of truth is a redo log of our own, the file `redo`, for lone offices and members alike. It holds what commits change in pages. Each flush fills whole blocks, has its own parity and takes one sync.
SQLite's WAL is derived from it: nothing syncs that file while an office runs, and each start rebuilds it. **It is a log of pages, not of commands, and the two commit loops are not merged.** The reason is below.

## The problem

SQLite's WAL was the only record of the last commits, and was guarded from outside: XOR sums and a list of frames in `commits`, a second name, padding, a copy at each start, and a repair that wrote it anew. An independent tester (a model) found three losses at that seam.

- Members synced the WAL from outside SQLite, so nothing padded it, and the next commit rewrote a block of a synced one. In 38 emulated cuts, 21 starts found a damaged database.
- A killed office whose WAL was emptied lost up to 5 s of confirmed writes.
- `versions` was never synced, and without it old pages passed for sound.

## Options

| option | verdict |
| --- | --- |
| A log of commands, replayed on the last checkpoint | The first plan. A checkpoint writes `store.db` in place, so a crash in it leaves pages of two moments, on which no command can be replayed. Only the WAL mends that, so the WAL would still need every guard, or a copy of its pages. PostgreSQL's full-page writes and InnoDB's doublewrite buffer exist for this. A lone office's commits also read the free disk, two clocks and the allocator of `bodies`, and pruning, packing and documents are not commands. |
| A log of the SQL statements, whose rows are sealed already | Deterministic, and small. It has the same need of a whole database beneath it. |
| Pad members' commits, and put the frames in `commits` | Fixes two losses, and keeps every guard. The count would share a file with what it counts. |
| A log of each page's changed bytes, after a whole image at its first touch in a generation | Built later, on the row below. It needs no determinism. See [bytes written](bytes-written.md). |
| **A log of pages** | Chosen. It replays on any state of a checkpoint, any number of times, and knows nothing of commands. A log of commands needs it underneath in any case, as members show: they now have both. |

## The design

- A **generation** is one life of the WAL, from its header to the checkpoint after which SQLite starts it afresh. The redo log is overwritten from its start for each.
- A **block** is 4,096 bytes: a piece of a group, its first frame's place in the WAL, the generation, the flush, the database's key and a checksum. A flush is groups of up to 32 blocks, each followed by their XOR. No flush shares a block with another.
- A group has a **change** for each frame: its header, its checksum, and the 16-byte words that differ from the page's last frame in this generation, or from zeros. Changes are made as the WAL is written, and wait in memory, so a flush reads nothing.
- A lone store flushes where SQLite asks for a sync, so before any reader sees the commit. A member's syncer flushes twice a second. No checkpoint copies a frame that is not flushed, and the parity takes in none.
- A frame that the WAL fails to give is replayed from `redo` and memory, and handed to SQLite. The WAL is then written again in whole blocks, which depend on no read of it.
- Room in `redo` is taken before a frame goes to the WAL, so a flush needs none.
- `commits` is synced after the flush, as before. It now also says where the flush ended.
- `versions` is synced once in a generation, beside its first flush. If it does not know the present generation, a start reads the whole database and holds it against the parity's hash of all pages' versions. That is evidence only if `commits` says that the parity was up to date, and no checkpoint has passed it since.
- **A start** takes the latest generation that `redo` or `commits` knows, and lays its blocks over the WAL. What the WAL has beyond them stays if it is sound. If that falls short of the count, and `store.db` has the counted commit itself, the WAL is emptied. Then the WAL is synced, and the start **appends** to `redo` a copy of each frame that may not be durable there: from the first that is uncounted, missing, or in a group that lacks a block. So nothing is acted on that only the kernel's cache has, and no block that holds a commit is written over. A copy voids no earlier group, so a torn one costs nothing. What `redo` has beyond the commits that the start takes is voided by an empty group.

### Why a start appends

After a failed sync Linux keeps blocks that the disk lacks, so a start cannot believe what it reads. It used to write both files again, each while the other stood in.

| option | verdict |
| --- | --- |
| Write again only the WAL's blocks that a direct read shows the disk to lack | The former design. Without direct reads it wrote them all, and two cut starts tore both files. |
| Write again only the WAL's blocks that `redo` has | `redo` may have them in the cache alone. A failed sync in one start and a cut in the next tear both. |
| A whole new generation, in turn at two places of `redo` | The next start cannot tell whether the newer place is durable, so it may not reuse the older. |
| Keep the WAL in memory, with no file | It removes most code, but after a kill either file must do, and a reader that holds a checkpoint back would take memory without bound. |
| **Append what the count does not vouch for** | Chosen. `commits` is written only after a flush has succeeded. An ordinary start writes nothing. Groups of a later start than the count's are not vouched for. |

## What each fault leaves

"Nothing" means that nothing confirmed is lost, and the office starts unaided. A member with company confirms by the group's log, which it keeps until a flush has covered it. Where a lone store refuses, such a member copies another's database.

| fault | lone office or lone member | member with company |
| --- | --- | --- |
| Kill, at any point | Nothing. A commit that was whole in the WAL and not yet answered may stand. | Nothing. Unflushed commits stay. |
| Power cut | Nothing. The WAL may be old, torn or absent, and is rebuilt. | Back to the last flush, and the group's log has the rest. |
| Torn flush | Nothing: it was not confirmed, and shares no block. | The same |
| Torn first flush of a generation, which leaves holes in the last | Nothing: `store.db` has the counted commit, so the WAL is emptied. | The same |
| Torn WAL | Nothing | Nothing |
| Torn checkpoint | Nothing: every page that it writes is in `redo`. | The same |
| Torn slot of `commits` | Nothing: the other slot stays. | The same |
| Torn `versions`, or that file lost | Nothing. The start reads all of the database. | The same |
| Power cut during a start | Nothing, however often: it writes only where a file lacks something, and beyond the end of `redo`. | The same |
| Failed sync or kill during a start | Nothing: the next start copies the same frames again, further on. | The same |
| No room for a start's copy | `redo` keeps 64 KiB spare for it. Beyond that the WAL's uncounted frames are written again and synced, and the first flush that has room makes up for it. | Its unflushed frames have their room already. |
| One bad or dropped block in each group of `redo` | Nothing, by its parity | The same |
| More in a group, after a kill | Nothing: the WAL has them, and the bases of later changes. A bad block of the WAL in that group's frames, or in such a base, is then as after a power cut. | The same |
| More in a group, after a power cut | Nothing if the checkpoint was done. Otherwise it is behind `commits`, refuses, and `repair --lose-mail` goes back to before that flush. | It copies another's. |
| Any bad blocks or failing reads of the WAL, running or stopped | Nothing, from `redo`. | The same at a start. While it runs it copies another's, as for a bad page. |
| Bad pages of `store.db` | As before: any two, or eight in a row | As before |
| Dropped writes of `store.db`, or an old copy | Seen by `versions`, or else by the parity's hash. Mended as bad pages if they are few and known, and else refused. | Seen, and it copies another's. |
| Failed sync of `redo` | The commit is in doubt. The next flush writes the same blocks again, and none that was confirmed. | It restarts, and the start copies all that was not counted. |
| Failed sync of `store.db` | As before: the next checkpoint copies all again. | It restarts. |
| Full disk | The commit is refused before it is whole in the WAL. A start needs no room, but to rebuild a WAL, for which it gives up `ballast`. If that is not enough, it says that it lacks room. | The same |
| WAL or `redo` deleted, emptied or old, after a kill | Nothing: either alone will do. With `redo` deleted or emptied it goes on as after a restore. | The same |
| `redo` lost and a power cut, or both lost | Nothing if the checkpoint was done. Otherwise the only copy is gone: it refuses, and says so. | It copies another's. |
| `redo` lost, a power cut, and `commits` old | The commits since the last checkpoint are gone, and it goes on as after a restore, and says so. See below. | The group's log has them. |
| `commits` lost | As before: it goes on as after a restore. | As before |
| `redo` of another database | Ignored, by its key | The same |

**A cut, with `redo` gone and `commits` old,** leaves the files of an office that lost power and `redo` just before those commits. The WAL is not synced. `bodies` and `versions` are written ahead of a flush, so they are ahead in that innocent history too. `parity` and `store.db` move only at a checkpoint, and if one has come the start sees it.
So no start can tell, and a third synced file would only move the case to one fault more. The first answer was to put it beyond the fault model. A second reader (a model) refuted that: the innocent office must start unaided, but need not start unmarked.
A store whose `redo` is gone is now checked against its count, and then deletes that, so it goes on as one does that has lost `commits`. The price is a restore's marks where nothing was lost. A `redo` that is put back along with `commits` is a snapshot of the disk, which only the relays can show.

## Secrecy, erasure and replay

- `redo` has only pages of `store.db`, so no body or key, and only sealed rows and blinded columns.
- Bodies are erased as before. Erased rows leave `redo` when they leave the WAL: the wipe zeroes the unused part of both, and syncs them.
- A replay only ever goes forward to the last flush. An extent of `bodies` is released once the commit that frees it is flushed, so no state that a start can reach names it. Content is synced before the flush that names it.
- Replay is a copy of bytes, so it is deterministic, whatever a command does and whichever version wrote it.

## What a second reader (a model) tried against it

| objection | answer | test, in `tests/redo.rs` |
| --- | --- | --- |
| The totals are among the first pages that a checkpoint copies, so they do not show that it ended. | True. With no WAL left, a start holds all pages against the parity's hash. If the parity is lost as well as both logs, a cut checkpoint can pass unseen, as in 0.7. | `a_checkpoint_that_was_cut_off…` |
| The XOR of three blocks passes a CRC, so mixed attempts could make up a block. | Only sound blocks of one generation and attempt are summed. What they give must still pass SQLite's checksum and the page's. | `blocks_of_two_attempts…`, in `blocks.rs` |
| A refused commit could come back from the rest of a longer flush. | A later group, unless it is a start's copy, voids all that earlier ones have from its first frame on. A commit is called refused only once another is flushed over it, or both files are cut and synced. | `nothing_comes_back…`, `refused_send_stays.py` |
| A generation's number can repeat. | It has the WAL's random salt too, and a start goes above every number that the file has. | |
| If `commits` is old or failing, part of a generation could be laid over a newer database. | True of the first design. The parity now takes in only flushed frames, so a WAL that is behind it is refused. That rests on `parity`: with that lost too, only `versions` can tell. | `old_logs_and_an_old_count…` |
| A new database must not meet its predecessor's log. | `redo` is shredded when the replacement takes effect, and its blocks have the database's key. | `the_redo_log_of_another_database…` |
| A killed store of 0.7 with a bad WAL was mended by the deleted code. | It is refused as behind `commits`, with the advice to start 0.7, which can still mend it. | `repair_gives_up_what_07_would_mend.py` |

## What an independent tester (a model) found

| find | cause and fix | test |
| --- | --- | --- |
| Two power cuts, each in a start, lost confirmed commits. | The first left `redo` half written, and the second start wrote the WAL over itself. 0.7 had a test against that, which had been deleted. A start now only appends. | `two_cut_starts_tear_both_logs.py` |
| Read errors that passed made an office spoil its own WAL. | One `EIO` counted as a bad sector, and the rest of that block was zeroed. A read now has 20 tries. The tester had seen this in the code and wrongly judged that it would heal; a run with random faults showed it. | `some_reads_fail.py` |
| After a kill, with `redo` gone and `commits` two generations old, a start emptied a sound WAL and said nothing. 0.7 bore an old `commits`. | Only the very next generation counted as later. Up to 4,096 now do. Any number would be wrong, since SQLite draws a new count for an empty WAL. | `a_wal_that_is_later…` |
| A killed store of 0.7 with a lost or bad WAL was steered to `repair --lose-mail`, which gave up 3 of 3 messages that 0.7 would have kept. | The refusal names 0.7. | `repair_gives_up_what_07_would_mend.py` |
| 0.7's copy of its WAL, left by a killed start, outlived the upgrade, and so every erasure and `key adopt`. | It is shredded with the rest. | `upgrade_keeps_a_copy_of_the_log.py` |

**Tried in vain,** before those fixes. Each round had kills, or failing or full disks, at a random write or sync, and mostly a power cut. An emulated cut mixed and tore the unsynced blocks.

| rounds | emulated | image of ext4 |
| --- | --- | --- |
| A plain office under load, in starts and in checkpoints | 12 | 45 |
| A lone member | 8 | 6 |
| Three members, all at once | 4 | 19 |
| A member's snapshot | 13 | 12 |
| `repair` | 64 | 34 |
| The upgrade from 0.7 | 71 | 95 |
| `key adopt` | 60 | 81 |

- One or two files were deleted, emptied or old, after a kill or a cut, in 134 ways. Besides the find above, only a cut with `redo` gone and `commits` old lost mail in silence, as 0.7 does without its WAL and count.
- Each block of `redo` went bad in eight ways at a plain office (680 cases), and each of the other files of its database (952).
- After `key adopt`, no former row is in any file, nor in the former `redo`.

**Left as it is.** A member whose writes fail while it rebuilds its WAL calls its database damaged, though it recovers. With `redo` deleted on a disk that stays full, an office starts but cannot collect.

## What a second tester (a model) found in those fixes

Reads failed in bursts, from a chosen read on, in all files or in some. All of this was at a plain office.

| find | cause | test |
| --- | --- | --- |
| A start that could read neither `redo` nor `commits` served without its last commits, and wrote over them. Or it began its generations at 0, and the next power cut lost mail; one outage of the whole disk was enough for that. 13 of 333 starts, and 0 of about 345 since. | Twenty tries take no time, so an outage passed for bad sectors, and an unreadable count for 0. A try now counts only if the disk answers elsewhere. | `start_in_an_outage_loses_mail.py` |
| Bursts that began within a mend still zeroed a sound WAL, and the store read as damaged. 18 of 20 runs, with no loss. Since the fix, 0 of 6 with all files failing. | The same. Bursts in the WAL alone still did it, as they look like bad sectors. A mend now writes whole blocks and reads none, and hands SQLite the frame itself. | `reads_of_the_wal_fail_in_bursts.py` |
| The `UNIQUE` failure, and then a `store.db` that fails its check for good. 0.7 is damaged so too. | SQLite's rollback reads the first page again. By its source, a bad page there ends the rollback, and leaves the other changed pages in the cache as if stored. Later commits then write some of them. A failed sync with a bad first page shows both effects. A rollback now empties the cache. | `rollback_meets_a_bad_page.py` |

**A sector of the WAL that stays bad** is mended at once, after two or three reads of it. It used to take 40, under the store's lock. Each write of the WAL is padded to the end of its block, so the kernel need not read that first, as it had to for SQLite's header.

**A full disk after a power cut,** on ext4. The WAL is not synced, so a cut takes back what it has grown by since the kernel last wrote it, and frees that room.

| | start |
| --- | --- |
| The disk fills after the cut, and `ballast` is there | Works, with 1.9 MB of WAL against 2 MB of ballast |
| It was full before, so `ballast` is gone | Works, in the room that the cut has freed |
| The same, and another program takes that room first | Lacks room. Nothing is lost, and it starts once there is some. |
| The same, but the kernel had written the WAL back | Works |

A member's WAL can outgrow its ballast, which was not tried. The smallest fix, not built: a flush also syncs the WAL whenever that is longer than at its last sync.

## The sweeps since a start appends

Every block of a plain office passed `no_bad_block`, in all eight ways. Of a lone member's, only the sample and two parts of 300 were run: a case takes about 11 s there, so a part of 100 outlasted a script's ten minutes.
`each_call_fails_in_one_way` passed, in 33 minutes on a busy machine. `each_call_fails_in_every_way` and power cuts of an ext4 image were not run.

**Weaker with changed words.** A group that lacks two blocks gives nothing, where its other blocks used to be laid over the WAL. That matters only if the WAL is bad in the same frames, or in a base of later ones.

## What a third tester (a model) found, mostly at members

An independent tester (a model) gave three members under load random faults: cuts that mixed and tore unsynced blocks, cut and failing starts, bad blocks, and reads that failed in chosen files.

| find | cause and fix | test |
| --- | --- | --- |
| All members start after a power cut, before their disks can be read. 9 to 11 of 40 accepted messages were lost, also in 0.7. | One `EIO` in the members' log counted as a bad sector, so the start deleted the only copies of the last half second. A read now has 20 tries, which count only while another read of that folder works. Otherwise the start fails. | `members_start_in_an_outage.py` |
| The same with only the database's files failing, even 3 reads in 100. 3 to 35 of 300 were lost. | A member that could not read its checkpoint counted as an empty disk, and so emptied its log. It still counts as one, but leaves the log alone and runs no Raft. It copies a member that it has polled, or waits until it can read its own. | The same |
| `repair`, also a start's own, hid that `redo` was gone. So did an emptied `redo`. | The repair's new files said nothing of it. Both now count as gone, and the store leaves one byte where it empties that file itself. | `neither_an_empty_file_nor_a_repair…` |

The first fix alone passed its script, since the log's errors ended the start before the second cause could act. Only more random rounds showed that one.

**Tried in vain.**

- 33 cuts of three members' images of ext4, some in starts and just after a generation began, with 33,000 messages.
- Commits and checkpoints beside a member's parity, and then two bad pages (`a_members_parity_mends…`).
- A bad first block of `redo` and a kill, twelve times, on a disk that stayed full.
- No upgrade from 0.7, killed or stopped, no stop and no repair of sound files passed for a restore. A `redo` that is deleted after a clean stop must: those are also the files of an office that started again, lost power, and had `commits` put back.
- A million runs of the target `redo_changes`, built with the decoder's file alone.

**Left as it is.**

- An office that is killed within 5 s of each start never checkpoints, and each log grows by 9 KB a start. If each start also dies between its flush and its count, each copies all that is uncounted: 60 such starts took `redo` from 1 to 3 MB, and from 4 to 17 MB with a bad first block.
- A `redo` that is zeroed or old, with `commits` old and a power cut, is still silent. A torn first flush can leave the same file.
- A member that sets its log aside still loses it, if the replica that it copies is older than the log's start.
  A second independent tester (a model) showed that this loses mail within the fault model, also in 0.7. One member was away for longer than a restart keeps the log, which is 16,384 entries, or as few as 256 on a full disk.
  The other two then started with 15 s of failing reads. Both put its database in the place of their sound ones, and 600 of 600 accepted messages were gone (`stale_member_is_copied_in_an_outage.py`, which failed in 10 runs of 10).
  So a member now copies only one that has applied up to its log's start, or logged up to its end. That tester proposed the two lines, and the script passes with them. Two databases that are ruined for good, beside a stale third, then wait for a person.
  While the reads fail, each copy is unreadable too, so such a member copies again four times a second.
  With one or two databases overwritten by random bytes, and the third current, the office went on by itself and lost nothing, whether the third ran or restarted.
- `half_copied_log_is_deleted.py` takes 115 s, as each deleted `redo` is now a restore. From the third in a row, a repeated send waits about 20 s. It does so in 0.7 without `commits`.

## What it costs

Two offices on ext4, with 200 notes of 4,000 bytes one after another, each read and collected. Development builds in turn, on a machine with a load of about 200, so no time is given. Bytes are the kernel's count of what the offices dirtied.

| for a message | 0.7 | now |
| --- | --- | --- |
| syncs | 12.67, 12.61, 13.08 | 13.39, 12.57, 13.10 |
| KB | 265, 263, 270 | 260, 237, 261 |

A commit has the same three syncs, and a generation has one of `versions` for one of the WAL's header. The second copy of each page costs no more bytes than the padding and the sums did: the WAL is overwritten in the cache, and seldom reaches the disk. An office that is mostly idle writes it back too, which was not measured. Nor were members, whose WAL now holds 32 MiB in place of 64, so that both files take the old room.
[Later runs at full size](where-the-time-goes.md) showed no cost in the mission, but saturated members on a disk read 15 to 55% less.

[Bytes written](bytes-written.md) has what changed words and longer generations have gained since.

**What is weaker.** After a power cut, two bad blocks in one group cost the commits from there to the last, where 0.7's repair could keep those whose pages had later frames. And a program that opens `store.db` after a power cut, before the office has started, finds a WAL that may be old.

## Wrong guesses

- That a member's failed flush could end it, as a failed sync did. A flush also reads, and `passing_disk_errors_end_nothing` showed a member that copied its database for a passing read error.
- That a start need not empty SQLite's cache. The copy of the WAL had done that in passing, and a script no longer met its bad sector.
- That voiding a WAL by zeroing its header needs no room. Where overwrites fail, the file is emptied. Nor may a refused commit cut the WAL needlessly, since the next start has to rebuild it.
- That scripts which pass still test something. Those that checkpoint by hand and then spoil a page had their damage undone from `redo`, and a resealed page was found at the start. The rig now removes what would mend them.
- The first script for members' torn WAL passed on 0.7: under full load the last synced commit is seldom a counted one. With one slow sender it failed in one run of three. `a_member_goes_back_no_further…` tears every block.

## What is left

**Syncs off the path** are [built](syncs-off-the-path.md). That page also says what the first step below would now cost.

**One commit loop.** It was not begun: it changes what a full disk does to every lone office, and could not be tested in the time left. In order:

1. Give a lone office's content the members' path: `Staging` seals it and a local holder writes it, ahead of the commit. `Role::Plain`'s `Bodies` and the branches in `tables.rs` then go.
2. Move its checks of room out of `Tables` and into the proposer, as `CommandsWithoutRoom` does. The scripts in `room/` are the test.
3. Have `Committer` build `Proposal`s and call `entries::apply`, with a flush in each commit as a lone member has. Its clock, `slept` and incarnation come as entries do.
4. Move its doubt, `commit_one_by_one` and `settle_early` into `StoreThread`, and delete `Committer` and `Role`.
