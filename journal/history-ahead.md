# History goes ahead of the snapshot

**Decision.** A snapshot or backup sends the history first, in short transactions, together with the rows that change meanwhile. It stays in `store.db`. The plan had been to move it into sealed files.

## The problem

A snapshot was one transaction over the whole database. With 64 GiB of history that lasts about 19 minutes, and three things went wrong for so long.

- SQLite cannot empty its log under a reader, so that grew at the source.
- The source erased no mail, since the snapshot had pinned `bodies` from its start.
- The taker ended 19 minutes behind, and the group's log had to reach back so far. The [archive on disk](voters.md) made that possible, while a quarter of the free disk sufficed.

## Options

| option | verdict |
| --- | --- |
| Sealed files, copied outside the snapshot | Not built. Only history that no command reads can leave the replica's state. But a repeat of an idempotency key reads its message's block, for 25 hours after it settled. At 1,900 messages a second, of which a quarter are sent, that is 9 GB. At 7,700 it is 37 of the 64 GiB. So the busiest hubs would keep the fault, and every lookup, listing, backup and change of key would have a second place to look. |
| Serve at once, and fetch old history afterwards | Not built. The same 25 hours must come first. A quiet hub's member would serve sooner, but must pass on queries that it cannot answer, refuse backups, hold off pruning, and be left out of `failures_to_spare`. |
| Copy the file's pages, and again those that changed | Not built. It would run at the disk's speed, but needs a layer under SQLite to see the writes, and copies damaged indexes too. |
| **Copy the rows, and again those that changed** | Built. It is how a running virtual machine is moved. No format changes but for one more kind of entry in the stream, and backups of a plain office gain too. |

Commits note the primary keys that they change in the four tables that grow with the history. Tracking whole spans was the first idea, and takes a 128th of the memory. But `history_index` cannot be
searched by span, so the taker would have had to decrypt every block to rebuild it. With the changes sent after each page, the list stays short anyway. It is long only if nobody reads the stream, and the copy then fails.

A commit and the start of a page's transaction exclude each other by a lock. Noting a change before the commit misses a page that is read in between, and noting it afterwards misses the last transaction.

## What it gains

`bench/scripts/time_members.py history`: three members on one busy machine, their data in memory, and 300 sends a second meanwhile. One run each, without link-time optimisation. The history is noise in the shape of a hub's.

| | history | the source's log at most | until it could bear a loss again |
| --- | --- | --- | --- |
| one transaction (`8293b9e`) | 1.1 GB | 51 MB | 26 s |
| sent ahead | 1.1 GB | 4 MB | 48 s, with the machine's load half as high again |
| sent ahead (`5ab2ce8`) | 4.5 GB | 15 MB | 88 s |

So the copy is no quicker: 64 GiB would take about 23 minutes. The taker's one thread binds, half of the time on the rows of `history_index`. That size was not run, and the group's log was not shortened for these runs.
The store's test shows instead that a copy holds changes made after it began, and meanwhile pins neither the database's log nor `bodies`.

## What is left

The member served only once the copy had ended. It now [fetches all but the last day's afterwards](history-later.md).
