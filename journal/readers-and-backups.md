# Readers and backups that slowed other mail

An independent tester (a model) found three cases: readers that wait on one sender, a backup that is read slowly, and a reader that works slowly. `bench/scripts/time_backlog.py` was written to
time each feature with a backlog of 500 and of 50,000. It found a fourth and worse one, a search of sent mail.

Figures are from one run each, with folders in memory, on 10 cores of a shared machine whose load was 230 to 450, without link-time optimisation. Each row is the work of one change.

| with 50,000 uncollected and 50,000 unsent | before | after |
| --- | --- | --- |
| A message from send to collect, alone; median of 30, ms | 8.0 | 7.9 |
| beside 20 readers with `from=` | 105.5 | 7.8 |
| beside a search by channel | 277.8 | 8.3 |
| beside 20 readers with `part=`, which was not changed | 11.0 | 13.2 |
| A list of 50 sent messages with `to=`, which now opens a connection, ms | 6.5 | 10.1 |
| Named files' growth while 200 MiB pass during a slow backup, MiB | 296 | 0 |
| A backup that is read at once, ms | 1,620 | 1,652 |
| A reader over TCP that works 65 s on the first of 1,000 | reset after 4 | collects all |

## Waiting on a sender

The inbox's index is by channel and then sender, so `from=` alone scanned the table, for each reader at each arrival. An index by sender would cost every delivery and collection
another page, to serve few readers. The list now seeks the sender in each channel: 0.5 ms in place of 8.3. With 64 channels or more it scans as before, and a wait then goes on from the last
arrival that it has seen.

## SQLite on the HTTP thread

The guess was that reads needed a pool of threads. Nearly all of them are lookups of microseconds, and a hand-over would cost each two wake-ups. The harm came from the few
whose work is not bounded by their answer. A filtered list of sent mail can unpack the whole history for one page, so it alone has moved to another thread, one page at a time. The pool was not built.
The benchmark shows that move, and no test does.

## Backups

A backup held a lock under which nothing freed was reused, at every member. It also sent its rows from an open transaction, so the database's log grew too.

| option | verdict |
| --- | --- |
| End a backup when the disk runs short | An office on a thin link might never get one. |
| Copy it all to a spool first | It needs the store's size in free disk. |
| Pin the exact blocks that the snapshot names | Every member would need the list, of up to millions of blocks. |
| **Pin what was written before the snapshot began** | One flag in the members' request, and one rule for plain offices and members. It holds no more than the store had. |

At three members, 100 MiB of passing mail had held 739 MiB (`slow_backup_fills_members`). Rows now wait in an encrypted spool, which the table's figure leaves out, and which is no larger than they are.
A full or failing disk must still be backed up, so there they wait for the reader, and the log grows as before.

## The slow reader

The office hung up after 45 s with no write, or 10 idle minutes. Sockets buffer hundreds of small messages, so a reader that takes a second for each looks stopped, and later idle. It then read the same 1,000 again.

Shorter answers would break programs that take one with no `limit` for the whole inbox. Lifting the limits for all would let a stalled backup, or the turn of a `recv` whose machine has died, block others.
So only the connection that has been given `/v1/inbox/bodies` waits longer, for a day. Such an answer holds a few chunks of memory and one batch in the spool, and the table of connections bounds their number.

## Gaps that remain

| feature | 500 | 50,000 | why |
| --- | --- | --- | --- |
| A list of an empty `part`, with no cursor, ms | 0.6 | 27 to 41 | It decrypts the others' rows, in steps that let other requests pass. Skipping by the claims' table of queues would cure it, but that table may be stale. |
| `audit export`, s | 0.07 | 4.4 to 6.4 | In proportion: each ledger is kilobytes of JSON, written twice and parsed once. |
| `recv --exec true`, ms a message | 7.5 | 5.7 to 6.7 | It starts a shell for each. |
| `state=sending` with none in that state, ms | | 400 for 100,000 | Only the state machine knows it, so each waiting row is asked about. |

## Twenty senders to one, beside NATS

The target is 3 times NATS at equal durability, and it is not met here. One run before any speed work, on one shared disk, offered 3,500 a second for 10 s:

| | read a second | CPU a message, ms: senders | middle | recipient | all |
| --- | --- | --- | --- | --- | --- |
| splitmesh | 2,170 | 1.96 | 0.95 | 0.72 | 3.63 |
| NATS 2.15.1 | 2,116 | 2.27 | 0.45 | 0.93 | 3.65 |

Both used over 8 of the 10 cores, so the ratio of 1.03 is that of their CPU. Three times needs 1.2 ms a message in all. By the primitives, a recipient needs 0.49 ms and a sender about as much, which leaves
0.2 ms for relays that take 0.95. So where processors bind, 3 is at the roofline. With 32 cores NATS has held only 2,726 a second, and the target then means 8,200: 26 or more busy cores at this cost, and 0.8 GB/s of bodies
written at each end, on one disk.

A sender's profile is flat: 53% is in the kernel, 17% in switching and waking threads, and 5% in drawing key. Its store's thread takes 31%. Fewer commits and wake-ups are what would move it, and no change was made for this row alone.
