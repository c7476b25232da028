# Ageing

**Decision.** An hour on real processes with small disks, and 90 days in the simulator. Neither replaces the other.

## The problem

Every office stopped taking mail once it had received as many bytes as its disk had free. No test passed that much, and the fault lay in the node's
upkeep, which the simulator did not run.

## Choices

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How to pass 20 disks in an hour | A tmpfs of 256 MiB for each | A larger load | 1.6 MB/s an office takes about two cores in all. The cost is that a sync takes no time. |
| How to check 500,000 messages | Each carries its number and a checksum, and the reader counts | The outside check's record | That keeps every listing, and judges pairs of them. |
| Which processes to measure | Those that never stop | All | A restart hides a leak. So two offices, the mailbox, one member and 60 relays are spared. |
| How to compare waits on a shared machine | The best fifth of the end against the median fifth of the start | The whole of each | Other work on the machine tripled a p99 for minutes. Age slows every fifth. |
| When to take the first figures | Around the tenth minute | At once | An office's memory rose from 13 to 20 MiB in its first seven minutes and then stayed there, which fits its database's cache. A run of 15 minutes compares with its third minute, and reported that as growth. |

## What they found

| run | finding |
| --- | --- |
| 5 minutes on 0be0663 | One office stopped after 558 MiB, with `inbox_full`, an empty inbox and 237 MiB free. Its senders held 788 messages. It took twice its disk and not once, as its figure is corrected whenever the disk's use moves enough. |
| 90 days, before the table of cursors was rebuilt | From day 49, 15 messages were marked `redelivered` that could not be repeats, at the default limit of 1,024 cursors. |
| the same | The table of an office's starts gained a row each day, and never lost one. |
| 90 days, on c4532bf | No breach, and all level. The starts are counted as history, at 30 bytes each. |
| An hour on 7b6aa87, on a machine that was busy with other work | All 463,408 messages were read, and files and disk were level. **Failed:** two of four offices passed their bound on memory, 20.0 to 28.4 MiB and 32.0 to 43.7, and p99 rose from 0.19 to 0.48 s, as the other work peaked. |
| An hour on e74221c, on a quiet machine | All 469,460 messages were read, and each office passed 22 times its disk. Waits, files, disk and the plain offices' memory were level. **Failed:** the member that never restarts grew from 35.1 to 55.3 MiB, against a bound of 46.2. [The cause was the allocator's arenas and the database's cache](member-memory.md). |
| An hour on 77b102d, on five quiet cores | **Passed.** All 465,097 messages were read, each office passed 22 times its disk, and the longest wait was 22 s. The member went from 18.7 to 19.7 MiB, and p99 stayed under 0.2 s. The mailbox came nearest to its bound: 12.3 to 17.0 MiB, of 18.7. It was level from the twentieth minute. |
| An hour on 1e7e4d4, on five quiet cores | **Passed.** All 467,870 messages were read, and the longest wait was 23 s. The member went from 19.2 to 21.0 MiB. p99 rose within its bound, from 0.08 to 0.13 s at first to 0.11 to 0.16 at the end. |
