# Bytes written for a message

**Four fifths of them are content and its erasure, which no log can save.** The database's files took 270 KB a message, and now take 163. All files together are 1.15 times the roofline below, and were 1.29.

## The problem

On one disk the mission wrote about 670 KB for a message of 96 KB. The guess was that whole pages in `redo`, and a checkpoint every nine commits, were most of the excess.

## Method

The mission with 100 offices and 60 relays for 60 s, seed 7701: 1,083 messages of 94 KB on average. One run of each build, side by side on a busy machine, so only counts are given.
A preloaded library listed each write and sync by file. A block counts each time that it becomes dirty, and is clean after its file's sync or 30 s. The first third is left out, and so are the file system's own blocks.

So few relays make keys larger than the full mission's: an office sent 3.3 bytes a byte, and not 1.7. And no disk queued, so commits were not merged. So the sums are above the full mission's, which was not run.
The first column's `redo` is worked out from the second run's frames, and its other rows are that run's. None of the builds had the second copy of each count, which adds 22 KB.

| KB a message | whole pages | words that are not zero | changed words | and 32 commits to a checkpoint | roofline |
| --- | --- | --- | --- | --- | --- |
| `bodies`: content, keys, parity | 373 | 373 | 373 | 372 | 372 |
| `bodies`: zeros over them | 322 | 322 | 324 | 322 | 322 |
| `redo` | 151 | 55 | 50 | 50 | 45 |
| `commits` | 22 | 22 | 22 | 22 | 22 |
| `store.db` | 33 | 33 | 33 | 22 | |
| `parity` | 31 | 31 | 31 | 22 | |
| `store.db-wal` | 29 | 29 | 29 | 45 | |
| `versions` | 3 | 3 | 4 | 2 | |
| relays' `starts` | 15 | 15 | 15 | 15 | |
| **all** | 980 | 884 | 881 | 873 | 761 |
| checkpoints, of three syncs each | 0.83 | 0.83 | 0.83 | 0.57 | |

**The roofline** takes the promises and today's 5.5 commits a message as given. Both ends store the body, and the sender its key, with a block of parity each, and all of that is overwritten within a second.
A commit takes a block, its parity and a count. Checkpoints and the second log are free.

## What each change gains

| change | gain |
| --- | --- |
| Leave out words of zeros | 96 KB. These offices are new, and their pages mostly empty. |
| Log words that differ from the page's last frame | 5 KB more here. It is what keeps the gain once pages are full: with saturated members `redo` takes 0.6 of the WAL's bytes, and took all. |
| 32 commits to a checkpoint | 0.8 syncs, and only 8 KB: the longer WAL is written back by the kernel. |
| Sync `versions` beside the flush | One sync in series for a generation's first commit, which at a quiet office is most messages'. Not timed. |

## Not built

| option | why not |
| --- | --- |
| Longer than 5 s to a checkpoint | That bound now causes most checkpoints. It is promised, as the most that a lost `redo` can cost. |
| Sync the WAL after 5 s, and checkpoint later | One sync for three, and about the same bytes. The next commit rewrites the synced end of the WAL, so a cut could tear it. |
| Changes against the page in `store.db` | No whole page at its first touch, but a torn checkpoint would leave nothing to lay them on. |
| A WAL in memory alone | 45 KB. After a kill, either log must do. |
| Erase by forgetting a key | Over a third of all bytes. The erasure of a body would then rest on a cipher. |

## Saturated members

On a disk they had read [15 to 55% less than 0.7's](where-the-time-goes.md#a-saturated-hub). A trace of the store's threads, at about 3,500 notes a second, showed what 0.8 had added:

- The syncer wrote each frame again: 44 MB to `redo` for 46 MB of WAL. It is now 24 for 40.
- The committing thread first filled that room with zeros, 41 MB in the first generation. It is now 24.
- A flush read its frames back and summed them again. It now reads nothing.
- A WAL of half the size makes the committing thread run a whole checkpoint twice as often. That stays, as it bounds the room of both logs.

By the code, commits also waited while the syncer summed and synced `parity`, twice a second, since one lock covered both. The parity now has its own.
The cursors' digests are no cause with 20 senders: `Recent::push` was 0.2% of the members' samples.

**Whether this wins the loss back is not known.** Development builds ran in turn on cores that others were using, and waited for a core three times as long as they ran.

| notes stored a second | seed 11 | 12 | 13 |
| --- | --- | --- | --- |
| 0.7 | 3,357 | 3,674 | 3,923 |
| before | 3,060 | 3,483 | 3,523 |
| now | 3,484 | 3,585 | 3,438 |
| read a second: 0.7; before; now | 3,065; 2,420; 2,264 | 3,253; 3,411; 2,731 | 3,158; 2,739; 1,937 |

## Wrong guesses

- That the database was most of the excess. Zeros alone are more than all its files ever were.
- That longer generations would save bytes. They move them from `store.db` and `parity` to the WAL.
