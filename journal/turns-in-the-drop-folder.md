# Offices take turns in the drop folder

**Decision.** Each office has a line of its own. A turn sends one file and asks about one, the line that has waited longest goes first, and a round ends after a second so that `out` is listed again.

## The problem

A round sent every quiet file, oldest first, before it listed again. It then asked about 100 sent files, in one rotation for all offices. So 4,000 files for an absent office held up another's twice.

`bench/scripts/time_behind_backlog.py BINARY folder`, release builds, one run of each on a busy machine. Every time includes the 5 s for which a file must rest.

| seconds until the other office's file arrives; is in `sent/` | before | now |
| --- | --- | --- |
| alone | 5.1; 6.1 | 5.1; 6.1 |
| just after the drop, on a disk | 31.7; 72.8 | 5.9; 6.9 |
| the same in memory | 10.0; 51.2 | 6.1; 7.1 |
| once all 4,000 are accepted, on a disk | 6.2; 47.2 | 6.3; 7.2 |
| accepting the 4,000 in memory, to a second | 4 | 6 |
| the same on a disk, with both builds at once | about 98 | 94 |

The odd second is where the file falls between two listings.

## Whom to ask about

An office gets its mail in order, so a line's oldest file is asked about in every round, and the next at once if that has ended. The others share 100 questions a round, since any can be cancelled or fail.
An idle round so costs at least one local request for each office that has files on their way.

## What it costs

A backlog is listed again in each round, which is held to a third of the time. At first each turn also asked about a further file, which added up to 100 requests to each round of a large drop. Those questions now wait until the line has nothing to send.

## Not built

| option | why not |
| --- | --- |
| A thread for each office | It would also keep one very large file from holding up the others while it is read and handed over, which turns do not. It needs a pool, and a limit on uploads. |
| Asking ever less often about an old file | An office that returns would have its files lie in `sending/` for that long. |

## Tested

An independent tester (a model) dropped 500 files for each of three offices, one of them away, and killed the folder's process 16 times and its office 4 times. Each office got each file once, in order.
