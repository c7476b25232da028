# A bad block of the log, and the first three pages

[The redo log](one-log.md) has since replaced the sums and the list. The first pages are kept as below.

**Decision.** The write of `commits` that follows each commit of a lone office also carries two sums over the log, what each frame holds, and the row of totals. Each start adds the first two pages. No sync is added.

## The problem

The [parity](parity.md) left two losses, each with a test that was expected to fail.

- SQLite ends its log at the first bad frame. Three bad bytes in a frame that later commits had outdated cost all those commits.
- Beyond the parity, a bad schema, keyring or row of totals made `repair` refuse a store whose other rows were sound.

## Options for the log

| option | one bad block costs | verdict |
| --- | --- | --- |
| Skip the bad frames, and chain the rest anew | Unknown. A frame is 4,120 bytes, so nearly every block has a frame's header, and with it the page's number. An older copy of that page would pass for the last. | Not built. It passes the test, and gives stale rows. |
| Put the number in the page's trailer too | The page. If that is of `records`, which each delivery writes, the store. Two blocks in a row lose the number again. | Not built |
| Empty the log at a clean stop | Nothing after a stop, and as before after a kill | Not built |
| Save the parity at each commit | Nothing | Not built: 36 KiB and a sync more for each commit |
| **Two XOR sums, of the even and the odd frames** | Nothing. A block lies in two neighbouring frames at most. | Built. SQLite's own running checksum finds the bad frame and proves the mended one. |
| **A list of each frame's page and checksum** | With any number of bad blocks, only the pages that have no later frame and no checkpointed copy | Built, for what is beyond the sums. It takes 8 bytes a frame. |

The sums mend in place, and write only the bad block. So they need no free disk, and a running office uses them too.
The list has the log written anew. A start does that only if no page is lost. `repair` does it in any case, and puts the broken log back if it fails, so that one can still go on from before the first bad frame.
A lost page is written as zeros. What is left in its frame may be an older log's, and a repair trusts any sealed row.

## Options for the first pages

| option | verdict |
| --- | --- |
| Make the first page afresh from the schema | Not built. An upgraded store has its tables at other pages, and nothing gives back the keyring. |
| Work the totals out from the rows | Not built. They are what shows that rows are missing. |
| **Copies in `commits`** | Built. The schema and keyring never change, and the totals go with each count. |

The copy of the first page has an old list of free pages, so that is cleared. The page then fails its checksum, which keeps all but a repair from using it.
The totals are taken only if both slots are sound, since a bad one may have been the later. They could still be old, if the last writes of `commits` failed. So a repair refuses totals that any row of mail is newer than, or whose counts of rows are too low.

## What it costs

`cargo test -p splitmesh-store --lib cost_of_the_logs_sums -- --ignored --nocapture`, in a development build, with a load of over 200 on 32 cores. Medians of 400 commits, with and without in turn. Each was run once.

| disk | deliveries in a commit | without | with | the first version: without, with |
| --- | --- | --- | --- | --- |
| virtual | 1 | 1.35 ms | 1.40 ms | 3.76 ms, 4.75 ms |
| virtual | 100 | 2.27 ms | 2.41 ms | 16.6 ms, 17.7 ms |
| in memory | 1 | 44 µs | 56 µs | 39 µs, 51 µs |
| in memory | 100 | 1.17 ms | 1.23 ms | 1.62 ms, 1.76 ms |

**A wrong guess:** that a second write under the same sync is free. The first version appended to the list at each commit, and a small commit took a quarter longer. The list's end now waits in the slot.
The disk was busier in that run, so the cause is likely and not proven. The frames are read back to be summed. Summing them as they are written would save some of the 12 µs, and was not tried.

## What was left

[Mending while running](mending-while-running.md) and [what a repair gives up](what-repair-gives-up.md) have since changed the first two.

- A lost page of `records` still ends the store, in the log as in the database.
- A log that is cut short [takes a repair](bugs/cut-log.md), and is refused if its header is gone. So is a bad log or first page together with a bad `commits`.
- All this takes the last sums in `commits` for those of the last confirmed commit. If that file ceases to be synced with each commit, they can be older after a power cut. Mending is then still safe. Writing the log anew, and the spare totals, are not.
