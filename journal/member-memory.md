# Why a member's memory grew

**Decision.** An office with the default `memory_mb` has one `malloc` arena, and a member empties its database's cache every 1,024 batches.

## The problem

In [the hour of ageing](ageing.md), the member that never restarts grew from 35 MiB at the tenth minute to 55 at the end. Plain offices were level.

## Wrong guesses

- **That it was all the database's cache.** The cache is 16 MiB, an hour writes more history than that, and the sum fitted. But with the cache emptied every 5 s, the member still held 73 to 100 MiB, on a machine so busy that mail queued.
- **That a faster load would show it sooner.** At three times the rate the disks of 256 MiB filled while an office was off shift, and every figure measured the backlog. Accepting and cancelling 40,000 small messages grew a member by only 2 MiB,
  with a cache of 1 MiB or of 16, since those leave little history and need no large buffer.

## What it was

A heap profiler counts what is allocated, and this was not. So we walked glibc's chunks in the running process, through `/proc/PID/mem`.

| the member, after 8 minutes | MiB |
| --- | --- |
| resident in its 38 heaps | 83 |
| in use | 13 |
| free, at the tops of the heaps | 54 |

glibc gives each thread an arena, and a member has 35 threads, 16 of which take turns to load mail. An arena keeps free memory at its top up to the trim threshold, which is a twelfth of `memory_mb`.
`malloc_trim`, which runs each minute, lowers only the first arena's top. So each thread kept the room of the largest message that it had ever seen. One message in fifty is over 400 KB, so that takes the seldom used threads an hour.
A plain office has 8 arenas, and is done in its first minutes.

| cause | at most | cure |
| --- | --- | --- |
| The arenas' tops | 3.3 MiB each | One arena for each 16 MiB of `memory_mb` beyond the first. A hub with 256 has 15. |
| The cache fills with history | 16 MiB and its overhead | It is emptied every few seconds, and so holds what the load touches: 0.3 to 0.8 MiB here. A smaller cache was the other way, but a hub's live rows can need it all. |
| Each of 65,536 digests was kept with its entry's id, in a ring that doubled | 6 MiB | 8 bytes each, 0.5 MiB in all. |

Only the first was measured by itself. The other two are from their sizes. A lower trim threshold was not tried again, since [it costs CPU](store.md).

## A mailbox, next

With one arena, the office that is a mailbox rose from 11 to 17 MiB and came near its bound, with 4 MiB in use. Bursts of parcels had stretched the heap, and small allocations behind them kept it so. Trimming more often would not help: 3.5 MiB came back within seconds of each trim.
So buffers are now mapped from a 64th of `memory_mb`, and not a twelfth. Side by side for six minutes, the mailbox held 13 to 14 MiB (19 in one minute) against 18 to 19, and a plain office about the same in both.
It cost the mailbox about 10% more CPU, and the plain office 3%, at 1.6 MB/s each way. The two runs were of different ages, so that is weak evidence.

## After

Before that last change, thirty minutes on a busy machine passed: the member went from 18.6 to 22.2 MiB, and three plain offices from 10.4, 10.7 and 13.1 to 10.7, 10.5 and 16.9. Samples range from 15 to 30 MiB with the mail under way.
In a second run, what was in use was 10.6 to 14.7 MiB, with no trend. The hour passed on `77b102d`. With the lower threshold, thirty minutes took the member from 19.1 to 19.6 MiB, and the mailbox from 13.7 to 13.9. A hub's 15 arenas can still keep 8 MiB each, and no hub has been aged.
