# Where an office keeps messages

**Decision.** SQLite holds only rows, each under a checksum. Bodies and keys go in one file whose space is reused
lowest first, and zeroed if it stays unused. One thread commits whatever has piled up.

## The problem

A message costs six durable steps: accept, key, deliver, collect, and two changes of state. Its bytes are written
about two and a half times, since the key is half the body's size on 120 relays. One pair must hold 2,100 messages a
second, which is 500 MB/s of synced writes. And 3,000 offices must share one disk at about 1.5 ms of CPU a message.
Bodies and keys must really be gone once collected, and a flipped bit must never go unnoticed.

The starting design was blobs in SQLite with a file for each large body. Timing the bare calls, 100 of each on this
machine's ext4, suggested a third way:

| write and sync, median ms | 4 KB | 32 KB | 2 MB |
| --- | --- | --- | --- |
| a new file, and its folder | 0.58 | 0.59 | 8.10 |
| an append | 0.28 | 0.36 | 9.16 |
| an overwrite | 0.13 | 0.13 | 0.58 |

## Three layouts

`crates/node/examples/store_layouts.rs` plays the six steps with the mission's sizes, for 15 s. The rivals are bare:
they have `secure_delete`, but no checksums, indexes or idempotency keys. One run each, on a 32-core Zen 5 virtual
machine whose cores and disk were busy with other work (load about 26), before the two changes listed below.

| | blobs in SQLite | files from 64 KB | one reused file |
| --- | --- | --- | --- |
| **One store, 16 messages a commit** (`1 20000 16`): messages a second | 494 | 835 | **2,336** |
| CPU a message, ms | 1.15 | 0.54 | **0.20** |
| KB written a message | 864 | 329 | **287** |
| **300 stores, 556 a second in all** (`300 556 1`): accept p50 and p99, ms | 0.7, 6.5 | 0.9, 7.2 | 1.0, 5.9 |
| CPU a message, ms | 2.14 | 2.01 | **1.63** |
| KB written a message | 766 | **376** | 838 |

Only the reused file reaches the pair's rate. Under load the next message overwrites freed space before it is due to
be zeroed, so erasing is free. A quiet office does write every byte twice, and there the layout with files writes under
half as much, because an unlink erases nothing.

Syncs are half the profile of the 300 stores. Two changes, each measured on top of the last:

| | CPU a message, ms | KB written |
| --- | --- | --- |
| before (another run) | 1.78 | 839 |
| small erasures left to the kernel's writeback | 1.77 | 753 |
| SQLite built to use `fdatasync` (`.cargo/config.toml`) | 1.57 | 754 |

That is the store alone, so the aim of 1.5 ms for store and HTTP together is missed.

## Shorter commits

For one pair at 556 a second, the sender's store was busy 70% of the time. A commit took 1.03 ms at the median: 0.40 to sync
`bodies`, 0.38 for the log, and little else. Among 100 quiet offices, syncs were 49% of the store's profile, and writes 13%.
A message takes about five commits and eight syncs, since `delivered` mostly shares one. All of these figures come
from a machine whose cores and disk were busy with other work.

| change | why |
| --- | --- |
| Start the disk after each 256 KB written, and checksum while it works | Bare calls wrote and synced 2 MB in 1.90 and 1.94 ms, against 3.49 and 3.22. |
| Checkpoint every 48 commits, after their answers have gone | SQLite's own checkpoint ran inside a commit. |
| Pages of 1 KB, in new stores | 100 stores: 1.91 and 1.94 ms a message against 1.99 and 2.02, and 592 KB written against 664. |
| Find the length of `bodies` with `lseek` | After an `fstat`, Linux stamps the next write afresh. Bare calls on this ext4, which has no journal, took 0.29 and 0.31 ms with one, and 0.19 and 0.23 without. One pair showed no clear gain. |
| Erase a quiet office's message after one wake-up | It took two. |

Together, with `store_layouts` cut to 6 s, three runs each in turn. Both sides pack their history.

| | before | after |
| --- | --- | --- |
| **One store** (`1 20000 16`): messages a second | 1,885, 1,923, 1,896 | 2,053, 2,205, 2,189 |
| accept p99, ms | 7.2, 7.3, 7.3 | 5.3, 5.0, 4.7 |
| CPU a message, ms | 0.30, 0.29, 0.30 | 0.33, 0.32, 0.31 |
| KB written a message | 281 | 318 |
| **100 stores** (`100 556 1`): CPU a message, ms | 1.98, 1.89, 1.80 | 1.67, 1.70, 1.82 |
| accept p99, ms | 5.0, 5.0, 4.7 | 3.6, 3.8, 4.2 |
| KB written a message | 654 | 593 |

On real processes the gain in CPU is small: 20 busy field offices' stores took 14.3 s against version 0.1.0's 14.9, one run each.

A store alone, with 100,000 messages of history and 3,000 peers, held 1,130 messages a second in and 410 out. Its commits took
0.75 ms at the median and 2.4 ms at p99.

### Tried, and left out

- **A longer log.** With 1,024 pages, 100 stores took 2.25 to 2.40 ms a message, since the log stayed in its slow phase of
  appending for longer. Letting only a busy store wait 200 ms (`6e4a0e9`) made a hub's checkpoint 7.2 ms at the median, against 2.5.
  It is mostly scattered pages, so the total fell only from 6% of the time to 3.4%.
- **Overlapping the two syncs.** Not built. A crash could then leave a row without its bytes, so a start would have to undo the last commit,
  and could not always tell that from damage to a message that was accepted. To bound the gain, a build that never syncs `bodies`
  ran one pair at 556 a second (seed 8102), in turn with the real one. It also spares the disk most of those writes, which overlapping
  would not.

  | ms | real | no sync of `bodies` |
  | --- | --- | --- |
  | p50 | 13.1, 14.8, 12.4 | 9.8, 11.5, 10.4 |
  | p99 | 58.9, 60.9, 39.2 | 32.3, 38.2, 31.9 |

- **Writing bodies on other threads.** Not built. It is the safe way to some of that gain, since two or three syncs at once cost
  this disk little more than one (0.25 and 0.31 ms, against 0.26). But a body's checksum covers its id, which only the commit gives, so it needs a new row format.
- **Loads on another thread.** At 2,100 a second they took 34 ms of 6 s.

## Memory

Offices' memory crept for the whole hour at mission load. SQLite's caches could each grow to 2 MB, and now stop at 384 KB. They were
not the cause. This is the mean anonymous memory of 20 field offices, in MB, over 48 s of
`mission.py --seed 8107 --offices 30 --load 60`, one run each:

| | 0 s | 12 s | 24 s | 36 s | 48 s | all nodes' CPU a message, ms |
| --- | --- | --- | --- | --- | --- | --- |
| version 0.1.0 | 3.5 | 8.6 | 10.0 | 10.4 | 11.0 | 17.9 |
| smaller caches | 3.7 | 8.8 | 10.2 | 10.8 | 11.2 | 18.1 |
| and `MALLOC_MMAP_THRESHOLD_=131072` | 3.7 | 6.0 | 6.5 | 6.8 | 6.9 | 19.0 |
| or `malloc_trim` every 2 s | 3.6 | 7.5 | 7.2 | 7.8 | 8.6 | 19.3 |

Over half of the growth is freed memory that the C library keeps. Its thresholds follow the largest buffer seen so far, which would
explain a rise that grows ever slower. Both cures cost CPU. Trimming once a minute does not, and was kept (`63b3c25`): on
`mission.py --seed 8110 --offices 60 --relays 240 --seconds 130 --load 5 --churn 0`, offices held 6.8 MB after the second trim against 8.8
without, and a message cost 27.4 ms against 27.5. The store's own state has one entry for each
recipient, and the gaps in `bodies`.

## Large stores

The real binary, one run at a load of about 300, with 100,000 messages of 1,000 bytes to one recipient:

| | seconds | peak MB |
| --- | --- | --- |
| accept them, in batches of 1,000 | 4.48 | 37 |
| restart the sender after SIGKILL, until it answers | 0.20 | 36 |
| list the outbox | 0.33 | 37 |
| list the inbox | 0.37 | 20 |
| back up the recipient | 0.86 | 27 |
| collect them, 10,000 a request | 0.51 | 27 |

Once settled, each left about 630 bytes at the sender, before [packing](history.md). In 10 s of idling, with that outbox or an empty one, the store's
and the API's threads did not wake at all.

## What SQLite does not notice

It has no checksums on pages, so each row carries one, and the row of totals counts the live rows. Its log does have
checksums, but a frame that fails is taken for a crash, and every later commit is dropped in silence. So the number of
the last commit is also written to a file of its own, afterwards and unsynced, and a database that is behind it is refused.
An emptied database file is refused before SQLite sees it, since it would be taken for a new one. A test flips 800 seeded
bits in the database and its log, and each must be harmless, fail one message, or stop the start with the files untouched.

## Wrong guesses

- A reserve of disk for keys and receipts seemed enough for a full office to drain. It was not. Writes become durable in
  order, so a key with no room held up the very receipts that would have freed room. During a stall, `collected` is now
  written ahead of its turn.
- Every change of state and every conversation record was to wait 30 ms for company. But the protocol withholds its talks
  until most of them are durable, so only `delivered` and the sender's notes wait.
- A bound `LIMIT` made SQLite compile the inbox's query afresh for each request, until its plans were pinned.
