# What a disk error means

**Decision.** A commit whose own write or sync fails is *in doubt*. What it names is kept, and the next thing written is an empty
commit, which undoes it for good. Only a wrong checksum is damage.

## The problem

Version 0.2.0 took every error for "did not happen". Seven tests, all of which fail on it, show the cost:

| fault | 0.2.0 |
| --- | --- |
| The log's sync fails with effect as a message arrives, and the office restarts | The body was zeroed, and SQLite replayed its row: 500 for ever. |
| The same without effect, then a restart, `delivered`, and a power cut | The message was gone. |
| The same while accepting | 507, for a message that a restart would find. |
| One read of a queued body fails | `failed/corrupt`, and the good body erased. |
| A bit flips in the inbox | Unreadable for ever. |
| That message is collected | The sender heard `collected`. |
| A cancel on a full disk | 507, and the message was never delivered. |

## Finding out what became of a commit

| option | verdict |
| --- | --- |
| Reopen the database, and see whether the commit is there | The first idea, and not built. After a failed sync Linux keeps the pages and marks them clean, so reopening finds a commit that is not on the disk. The second row above is that, through a restart. |
| Exit, as PostgreSQL does | The restart has the same flaw, and the inbox could not be read meanwhile. |
| **Overwrite it** | SQLite puts the next commit at the same place in the log, and each frame's checksum covers all before it. So once any later commit is synced, the doubtful one can never be replayed. |

Only one commit is in doubt at a time, since no other finishes until the empty one has. So the space that is held back is bounded. If the doubt
includes a client's request, every client that would be refused hears `outcome_unknown`, because it may be repeating that one. Lack of room is
no doubt: the kernel took no bytes.

A start cannot know whether the last sync failed. It writes the log again in place, some hundreds of KB, and syncs it.

## The sweep

The test binary defines `pread64`, `pwrite64`, `ftruncate64`, `fsync`, `fdatasync`, `rename` and `unlink` itself, so SQLite and the standard library
both pass through it. A trait over files would have missed SQLite, and a VFS the file of bodies, and either would have put a hook in the
product. The disk also keeps what a power cut would leave, and a failed sync drops the writes that it covered.

One message's life, from the store's creation to the erasing, is 257 calls at the two ends together. Twelve ways of failing make 3,084
cases on whole offices and 48 relays, in 160 s. None broke a promise. With `AcceptBeforeSync` planted in the committer, the sweep finds an
accepted message that its office does not know. CI runs each call in one way, in about 12 s.

It does not model torn sectors, a name that a power cut takes back, or two separate faults in one life. Threads move a call's number by a few
between runs, so it checks that each kind of call failed on each file, not that a given call did.

## Wrong guesses

- SQLite seemed to keep I/O errors apart from damage. It reports a read that fails with EIO as `SQLITE_CORRUPT`. That code now proves nothing, and is retried.
- `SQLITE_FULL` seemed to cover a full disk. A quota or a limit on file size is a plain write error, so a cancel on one was called `outcome_unknown`. The store now reads `errno`.
- "Refused" seemed safe for a send whose commit never began. It may repeat a message that was accepted, so the key is looked up first, and if that fails too the outcome is unknown.
