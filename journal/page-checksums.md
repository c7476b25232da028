# A checksum for every page

## The problem

Rows were sealed, but SQLite's indexes and trees were not, and SQLite reports a read that fails with `EIO` as a malformed file. So the store could
not tell a passing error from bad bytes, and could not see a flipped bit in an index at all. It kept three indexes twice, read the whole file
to tell the two apart, and still had a fourth index (`history_uncollected`) in which one bit hid mail. 52 of 403 pages in `journal/bugs` were of this kind.

## What it is now

A VFS lies under SQLite (`store/src/database/pages.rs`, with all `unsafe` in `pages/vfs.rs`). The last 12 bytes of a page hold a CRC-32 of the database's
random key, the page's number and its bytes. Errors have four kinds:

| kind | means | a member |
| --- | --- | --- |
| `Io` | Nothing is known. | Tries again. |
| `Damaged` | This disk's bytes are wrong. | Copies afresh. |
| `Lost` | A tombstone, or a row that fails its seal on a sound page. A snapshot carries it. | Refuses alike. |
| `Inconsistent` | Our bug. | Refuses alike. |

The plan had three. The fourth is needed because a tombstone is damage to a client, but must not stop a member: all would copy it from each other for ever.

## Options

**The sum.** Times for 4 KiB, in a development build with optimised libraries, the median of five rounds on a busy machine (`cargo test -p splitmesh-store --lib cost_of -- --ignored --nocapture`).

| option | a page | verdict |
| --- | --- | --- |
| BLAKE3 under the store's secret key | 1.79 µs | That key lies in the database, and a backup brings it after the history, so a new file would need a second pass. It would stop a forger of indexes, who can still put back an old page. Tests could not plant a bug's effects. |
| **CRC-32 under a random key in the header** | 0.18 µs | Chosen. It catches every error of up to three bits, and a sound page in another place or from another store. It misses one in 2^32 of other changes, and is no defence against someone who can write to the disk. Rows are still sealed. |

| cost | with | of which the checksums |
| --- | --- | --- |
| A delivery's commit, with its share of checkpoints, on a disk in memory | 41.5 µs, 7.5 pages | about 3 µs, by the count of pages: one to write each, and two to copy it |
| A read of an inbox entry by id, with SQLite's cache emptied | 9.2 µs, against 7.6 unchecked | 1.6 µs, with the noise of a busy machine |
| Bytes of history for a message | 158, from 173 | The second indexes took more than the checksums do. |

A frame of the log is now one `pwrite`, where it was two. Neither that nor a hub's throughput was measured.

**The log.** SQLite's own `cksumvfs` leaves the log out, and a checkpoint would then bless a frame that had gone bad. SQLite sums a frame before the VFS sees it, so a checksum
that is added afterwards breaks that sum.

| option | verdict |
| --- | --- |
| Keep the frames' checksums in memory | Any other program that opens the file copies the log in, and every such page would read as damage. |
| Strip the checksum on each read, so that SQLite sums zeros | Any other program takes the log for torn, and deletes it. |
| **Follow the checksum with two words that cancel it** | Chosen. SQLite's sum is linear, so twice its negative does that. The log stays valid for every SQLite. It costs 8 bytes a page. |

The VFS gathers a frame before it writes it, since SQLite gives the page before the header that has its number. So no connection may spill its cache into the log, and a commit's pages stay in memory.

**Pages of 4 KiB, not 1.** With `psow=0` SQLite reads and logs every page in the block of one that it changes. A bad page of history would thus have failed writes to
a live neighbour. We had thought that small pages saved writes, but each already brought three others. What it costs: a zeroed sector loses about 65 keys where it lost 15, and small tables no longer share a block.
Ten deliveries then filled 306 KiB of log, past a test's limit of 300, so a checkpoint now comes every nine commits.

**History in a file of its own** was not built. SQLite's commits are not atomic across files in this mode, and with one page to a block no live write reads a page of history.
So a new member still copies the history before it serves.

## Repair and upgrade are one copy

A released store has no room for checksums, and may be damaged already. So it is copied as a backup is, trusting only sealed rows: a key or a block goes where its own
number says, all indexes are made afresh, and each row that the other tree knows of gets a tombstone first, which the row then replaces. A repair is the same copy, read past the checksums,
so one flipped bit costs one row or none, and not its page. Of 320 flips in a store of 0.5, none gives a wrong answer after the upgrade (`an_upgrade_blesses_no_flipped_bit`).
The upgrade needs as much disk as `store.db`, where 0.5's worked in place.

The plan was that only a command repairs. A start does it too when no mail is lost, since 0.5 mended keys and history unaided and nobody is there at a field office.

| loss | tombstone |
| --- | --- |
| A key | Under its prefix, from the index. A successor keeps the old store's blinding key in it, or one lost key would refuse every new one. |
| A key and its prefix | With no prefix, so it refuses every unknown key until its message would have expired. We judged a day without keyed sends better than a second delivery. An index that held the whole row would lose nothing, at 50 more bytes a key. |
| Queued mail | A row with only its id, from the index by id. To its recipient it is a gap, as after a cancel. |
| Received mail | Only the row knew its position, so every position between its neighbours is marked lost. Rolling the conversation back would have fetched it again, but thrown away sound mail that may have no spare. |
| A conversation's record | None: order and exactly-once rest on it. The store is refused. |

A scan cannot pass a bad page, and the old copy read from both ends and lost all between. It now probes beyond the page. Our first try lost one more row for each page, since
SQLite looks for `> n` on the page that has `n`.

A snapshot's taker still keeps its own block of history where a tombstone comes, which the plan would have deleted. Without that, a source must either refuse for ever or spread its loss.

## A sector that never reads

A page that has failed to read for 10 s, on a disk that works otherwise, counts as damaged, as a body does. Our first version named a place without its database, and let only
the connection that had failed clear it. The sweep of disk faults, which has many stores in one process, then saw `corrupt` for single failed reads.

## Since then

[The parity](parity.md) gives back most bad pages before any of this is needed. That page also has what changed in the tombstones for sent and received mail.

## Size

It did not come out smaller: about 1,000 more lines of product in the store, of which the VFS is 450 and the writing off of mail 140. What went is the second indexes, their triggers,
the reading through of the file, the look at SQLite's private `errno`, and the limit on a list's way round a bad page.

## Not covered

A write that the disk acknowledges and never makes leaves an old page with a good checksum. A start's counts and its check of the live indexes catch some of those.
