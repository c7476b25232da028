# One log under SQLite

**Decision.** The record of truth is a redo log of our own, the file `redo`, for lone offices and members alike. It holds the pages that commits write. Each flush fills whole blocks, has its own parity and takes one sync.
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
| **A log of pages** | Chosen. It replays on any state of a checkpoint, any number of times, and knows nothing of commands. A log of commands needs it underneath in any case, as members show: they now have both. |

## The design

- A **generation** is one life of the WAL, from its header to the checkpoint after which SQLite starts it afresh. The redo log is overwritten from its start for each.
- A **block** is 4,096 bytes: a piece of the WAL and its offset there, the generation, the flush, the database's key and a checksum. A flush is groups of up to 32 blocks, each followed by their XOR. No flush shares a block with another.
- A flush reads its frames back from the WAL, and checks each against the checksum taken as it was written. A lone store flushes where SQLite asks for a sync, so before any reader sees the commit. A member's syncer flushes twice a second. No checkpoint copies a frame that is not flushed.
- Room in `redo` is taken before a frame goes to the WAL, so a flush needs none.
- `commits` is synced after the flush, as before. It now also says where the flush ended.
- `versions` is synced once in a generation, in place of SQLite's sync of the WAL's header. If it does not know the present generation, a start reads the whole database and holds it against the parity's hash of all pages' versions. That is evidence only if `commits` says that the parity was up to date, and no checkpoint has passed it since.
- **A start** takes the latest generation that `redo` or `commits` knows, and lays its blocks over the WAL. What the WAL has beyond them stays if it is sound. If that falls short of the count, and `store.db` has the counted commit itself, the WAL is emptied. Then the WAL is written again and synced, and `redo` is written again as a new generation. So nothing is acted on that only the kernel's cache has, and no room is needed.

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
| Power cut during a start | Nothing: one of the two files is whole and synced while the other is written. | The same |
| One bad or dropped block in each group of `redo` | Nothing, by its parity | The same |
| More in a group, after a kill | Nothing: the WAL has them. | The same |
| More in a group, after a power cut | Nothing if the checkpoint was done. Otherwise it is behind `commits`, refuses, and `repair --lose-mail` goes back to before that flush. | It copies another's. |
| Any bad blocks of the WAL, running or stopped | Nothing, from `redo`. One in a frame that awaits its flush fails that commit. | The same at a start. While it runs it copies another's, as for a bad page. |
| Bad pages of `store.db` | As before: any two, or eight in a row | As before |
| Dropped writes of `store.db`, or an old copy | Seen by `versions`, or else by the parity's hash. Mended as bad pages if they are few and known, and else refused. | Seen, and it copies another's. |
| Failed sync of `redo` | The commit is in doubt. The next flush writes the same blocks again, and none that was confirmed. | It restarts, and the start writes both files again. |
| Failed sync of `store.db` | As before: the next checkpoint copies all again. | It restarts. |
| Full disk | The commit is refused before it is whole in the WAL. A start needs no room, but to rebuild a WAL, for which it gives up `ballast`. | The same |
| WAL or `redo` deleted, emptied or old, after a kill | Nothing: either alone will do. | The same |
| `redo` lost and a power cut, or both lost | Nothing if the checkpoint was done. Otherwise the only copy is gone: it refuses, and says so. | It copies another's. |
| `commits` lost | As before: it goes on as after a restore. | As before |
| `redo` of another database | Ignored, by its key | The same |

## Secrecy, erasure and replay

- `redo` has only pages of `store.db`, so no body or key (R17), and only sealed rows and blinded columns (R19).
- Bodies are erased as before. Erased rows leave `redo` when they leave the WAL: the wipe zeroes the unused part of both, and syncs them.
- A replay only ever goes forward to the last flush. An extent of `bodies` is released once the commit that frees it is flushed, so no state that a start can reach names it. Content is synced before the flush that names it.
- Replay is a copy of bytes, so it is deterministic, whatever a command does and whichever version wrote it.
