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

Once settled, each left about 630 bytes at the sender. In 10 s of idling, with that outbox or an empty one, the store's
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
