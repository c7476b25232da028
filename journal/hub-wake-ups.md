# A hub's CPU is mostly wake-ups

**Decision.** While a hub's state machine has time to spare, it carries all the links itself and runs small jobs itself. Its threads take over under a heavy load.
The scratch file finds room by size. Control frames keep their signatures. **The targets are missed**: see the result.

All figures come from 10 cores of a shared AMD EPYC machine, which the lab's 220 nodes filled, and from builds with no link-time optimisation. Like runs differ by
about 10% in CPU, and by several times in p99. No run breached a promise.

## The problem

`measure.py hub-cpu-notes --offices 101 --seconds 10` gave 2,497 µs for a note of 4 KB at 466 a second. The same hub takes 142 µs at 10,000 a second, when
notes travel in trains and every thread stays warm. So the first figure is not work on bytes. It is ten threads that wake for one or two frames each.

| thread | µs | what the profile showed |
| --- | --- | --- |
| four of links | 996 | 59% kernel. Each pauses, polls, reads a few frames and wakes the machine, up to 2,000 times a second. |
| machine | 572 | A whole turn for each of those batches. |
| store | 332 | |
| workers | 326 | 46% kernel, in the pool's yields and sleeps. Joining and checking are about 100. |
| API | 267 | |

## What was tried

Switches in one binary, on seed 12153, for 8 s. Each row after the first has small jobs on the machine's thread.

| variant | the hub, µs a note | p50, ms | verdict |
| --- | --- | --- | --- |
| none, first and last | 2,545, 2,343 | 18.8, 13.2 | |
| the machine's turns 0.5 ms apart | 1,927 | 12.9 | Little beyond the jobs' gain. |
| that, and every thread pauses 2 ms | 1,545 | 17.1 | It pays with the wait. |
| one thread of links | 1,642 | 15.3 | It lowers the hub's limit. |
| no thread of links | 1,443 | 16.9 | The cheapest, and it lowers the limit most. |

So the number of threads should follow the load. Moving single sockets between threads would need every transport's help. Lending a thread's whole set of links
needs none: the thread carries out its last actions, leaves its last inputs, and sends the set over a channel. The machine cannot sleep on four polls at once, so it looks at them each
millisecond and whenever it is woken. That is wasteful in a quiet office, so there too the threads keep the links.

| each change by itself | before | after |
| --- | --- | --- |
| Small jobs on the machine's thread: workers and machine together, µs a note (seeds 9152; 14071) | 779; 1,248 and 1,060 | 605; 805 |
| Borrowing the links: the whole hub (the same seeds) | 2,094; 2,943 | 1,328; 1,902 |
| An anchor's term is not hashed in every turn | 1.3% of the machine's samples | not timed |
| Gaps of the scratch file found by size | 47% of an overloaded hub, in an earlier profile | not timed: these runs hardly spill |

## Wrong guesses

- **Judging the machine's load by the clock.** A wait for a processor then counted as work, so on a full machine the links went back to their threads about half the time:
  1,906 µs. The thread's own CPU time decides now. Hardly sleeping at all still ends a loan, since five threads get more of a contended machine than one.
- **Borrowing until three quarters busy.** One pair's p50 at 556 a second rose from 16.5 to between 18.2 and 21.2 ms. A limit of a half left it at 19.2 to 20.9: the recipient still
  borrowed, and read 90 MB a second on one thread. That saved it over a third of its links', machine's and workers' time, and gave `hub-cpu` 0.88 (`Let a hub's machine borrow its links while
  it has time to spare`). The wait ranks higher, so a loan now ends at about 50 MB a second.
- **Fetching shares into the cache before decoding.** 38% of the decoder's samples are its first loads of each share. Touching every line first took the decoder from 3.3 or 3.5
  times the hash's samples to 2.9, which is about 1% of the hub. Left out.
- **Huge pages for the heap.** 2,821 µs against 3,023 and 2,678, with the mission's sizes. No clear gain.

## Signatures

With no thread of links, signing control frames is 75 of the hub's 3,892 samples, and checking them fewer than 12. Session keys could therefore save about 2%. They would
need a second kind of frame for a peer that has restarted, and a stolen memory image could forge frames, as it cannot today. Not built.

`aws-lc` signs in 8 µs against `ed25519-dalek`'s 19, and checks in 38 against 44 to 52, but without the strict checks. That is 1 or 2%, and was left.

## What binds next

With no thread of links, at 350 notes a second:

| part | share of the hub |
| --- | --- |
| the store, at 3 to 4 syncs a note | 20% |
| the API | 18% |
| reading sockets: a call for each frame, with its TCP acknowledgement | 15% |
| the machine's turns and conversations' steps | 10% |
| taking frames in | 10% |
| joining, of which over half is the message's signature | 7% |
| TLS | 6% |
| writing, polling and sleeping | 8% |

A link brings a frame every few milliseconds, so no pause that the wait could afford puts two in one read. Only fewer frames or [spacing](spacing.md) would.

At 10,000 notes a second the state machine does not bind: it takes 15 of 142 µs. The workers take 62, and checking one signature takes 44 to 52, so one signature for a
train is the next gain there. A message's signature is stored with its key and must serve in any later train, so that needs a tree of hashes in the payload. Not built.

## The whole network

`measure.py cpu --offices 300 --relays 120 --seconds 10` spends 44% in relays' loops, 34% in the other offices' main threads and 7% at headquarters. Both large parts are as flat as
[before](cpu.md): a relay wakes cold for each frame, and no function of ours has 2% of it. An office's look at the free disk, every 10 ms of work, is under 1% of its main thread, and stays. Nothing
here gets the network to 0.6 without fewer frames or a longer wait.

## The result

The two builds ran in turn on each seed. The later one has other changes too, such as key ahead by default.

| case and seed | the hub's µs a message | ratio | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `hub-cpu-notes`, 32707 | 2,159 to 1,464 | 0.68 | 10.2 to 10.6 | 27 to 35 |
| 10464 | 2,368 to 1,481 | 0.63 | 9.4 to 11.9 | 30 to 32 |
| 7091 | 2,263 to 1,361 | 0.60 | 9.3 to 10.0 | 34 to 34 |
| `hub-cpu`, 22633 | 2,525 to 2,480 | 0.98 | 21.3 to 20.7 | 203 to 190 |
| `hub-cpu --rate=150`, 20225 | 5,051 to 3,226 | 0.64 | 14.7 to 12.3 | 381 to 249 |
| `one-pair`, 8671 | 1,527 to 1,563 | 1.02 | 16.5 to 16.9 | 374 to 441 |
| again | 1,453 to 1,486 | 1.02 | 15.2 to 16.6 | 156 to 333 |

The targets were 0.42 for notes and 0.43 for the mission's sizes. A note's median wait is about a millisecond longer, of which polling explains half. `one-pair`'s p99 was worse in both
pairs, but the earlier build alone gave from 71 to 374 ms. The whole network went from 36.3 to 34.2 ms a message (seed 14837, before the limit on bytes), which is within the noise.
