# Members that read what they store

**Offered 40,000 notes a second, three members now collect nearly all that they store: 6,400 to 9,200 a second on ten shared cores, where they collected 240 to 520.**
That is 0.58 to 0.68 of one machine on the same cores. The target is 1.0 with cores to spare, and no run here had any.

## The problem

Members stored the mail, and their reader starved. A study with counters found four causes.

1. The office put its commands into the log without limit, so half a second of deliveries queued there.
2. Each request waited at a barrier for all of that queue: 478 ms.
3. It waited again after every 256 rows, for the batch that was being applied: 256 ms.
4. A third of the bodies came from another member, one batch at a time.

## Method

Twenty senders, 120 relays, the hub and the generator of `bench/beside-nats` shared ten cores of a machine whose load average was 70 to 700.
The senders took five. Builds had no LTO, and the build before was a development build. Runs are single, of 8 s, and like runs differ by a third. So only large differences mean anything.

    bench/beside-nats/beside_nats.py --splitmesh target/release/splitmesh --case flood --no-nats [--scratch /dev/shm] [--offered N]
    bench/long_polls.py --splitmesh target/release/splitmesh

## What each step gained

| notes a second, in memory | stored | collected | one machine, in the next run |
| --- | --- | --- | --- |
| before | 6,301 | 241 | |
| the window, the shorter wait for a match, and fetching ahead | 8,546 | 6,446 | 13,693 |
| and the shorter barrier, and one look-up for a collect | 9,934 | 9,544 | 13,627 |
| all, with pacing and the second copy at the collector | 9,341 | 9,184 | 13,512 |

The three parts of the second row were not timed apart, since a build took five minutes. In the study, a fixed window alone doubled the rate.

| other cases, collected a second | members | one machine | members before |
| --- | --- | --- | --- |
| notes on the disk | 7,076; 6,955 | 12,283; 11,868 | 344; 520 (0.7) |
| notes, the senders at a lower priority than the hub | 8,135 | 10,498 | |
| 9,000; 20,000; 50,000 offered | 5,160; 7,305; 6,216 | | |
| the mission's sizes | 786; 735 | 1,788; 1,639 | |
| the same, the senders at a lower priority | 1,584 | 1,501 | |
| the hub sends notes | 9,411; 8,643; 6,918 | 12,513; 9,770; 9,928 | 6,424 |
| a scoped token, one channel | 7,485, of 7,934 stored | | |
| four workers that claim | 4,336 | 5,928 | |

Members peaked at 151 to 200 MiB while receiving, and 241 while sending, with `memory_mb` at 256.
The rate does not fall with the load, but the noise is larger than the 10% that R22 allows.

## No pinned snapshot

The first design gave readers a read transaction, pinned at the last matched commit. It was rejected on paper.
Under load some batch is always unmatched, so a pin would always be open, and SQLite's WAL starts afresh only while no reader uses it. Every checkpoint and every wipe of erased rows would
have to drop the pin, and readers would then need the wait for a match after all: two mechanisms.

So that wait stays, and is made short. A read waits only for batches that it can have seen. A batch cannot be committed without `Progress::checkpoint`, so that call marks it as visible, and the time that
it spends being applied costs readers nothing. The batches of one answer wait side by side.

The study's two quick patches had holes: an unmatched wrong deletion could hide a row, and a cursor that spares the barrier could show collected mail. Neither is used.

## A barrier for what was confirmed

With the window alone the reader still fell behind, since a barrier cost two batches for each 1,000 notes. But a read need not see what is committed, only what was confirmed, and a majority has *applied* that.
So the leader asks a majority what they have applied, beside the heartbeats that confirm its lead. Three things could break that, and each falls back to the committed index:

- A voter that has restarted may have applied more in its last process. Only one that serves answers, since it has applied the view that admitted it.
- Other voters may have confirmed more. The answer must be past the last change of voters.
- A new era may have replaced confirmed entries. The answer must be an entry of this leader.

An independent tester (a model) [tried to refute this argument](#a-second-look), and could not. The group's simulator checks every barrier against all that was confirmed, and catches a leader that asks nobody.

## The window

`placement/src/sim/overload.rs` has three writers, and appliers that need 1 to 3 ms for an entry. These are percent of the slowest applier's rate, and the longest wait from a commit until it has applied that.

| design | equal, 1 ms apart | equal, 20 ms apart | two at half speed, 20 ms apart | one at a third, 1 ms apart |
| --- | --- | --- | --- | --- |
| backlogs ignored | 89%, 788 ms | | | it falls 4.5 s behind |
| shrink while a batch takes over 8 ms | | **31%**, 9 ms | | |
| and spread entries over the round trip | 96%, 20 ms | 94%, 29 ms | **47%**, 18 ms | 98%, 135 ms |
| and take the rest before a batch off its time | 96%, 20 ms | 93%, 29 ms | 93%, 29 ms | 98%, 177 ms |

**A wrong guess: that a long batch means a busy applier.** Between zones a whole window arrives as one convoy. The batch is long, the applier then idles, and the window shrinks to its floor.

Two other signals were rejected on paper. The time to an outcome includes the disks' jitter, and sees only the majority. Waiting until every member has applied an entry lets a paused one stop the mail.
A report that expires does neither.

## Bodies

Fetching ahead replaces batches that grew with the round trip. A delivery's second copy also goes to the member that last collected its sender's mail, which every member sees in the log.
For the mission's sizes that gave 735 to 786 a second, against 554 to 657, while cores were short, and nothing when they were not: 1,584 against 1,538. The study measured a gain of a third between zones. That was not repeated.

**A wrong guess: that the mission's sizes still waited for other members.** The API's thread was runnable for 89% of the time, and got an eighth of a core among some eighty threads.
So where cores are short, large mail still arrives faster than one reader can take it.

## Long polls

Every commit woke every waiting list and claim, and each read the store. Now one task reads new rows for all lists, and a queue that becomes ready is offered to one claim, which passes it on unless it takes it.

| a hub's CPU for a note, ms | alone | beside 2,000 lists | beside 2,000 claims |
| --- | --- | --- | --- |
| before | 2.79 | 22.50 | 46.54 |
| now | 3.08 | 2.89 | 2.92 |

## A silent leader

Version 0.6 kept a send waiting for 1.7 s when the leader fell silent at 70% load. Here the leader was stopped with SIGSTOP, while a probe wrote at both other members every 50 ms.
The longest waits were 0.82 s while the hub received notes, 0.75 s for the mission's sizes, and 0.88 s while it sent notes, at 50 to 70% of its best. All that waited was answered within 0.06 s of each other.
So the further second did not show, and it is not explained. The earlier build was not probed, and the members were not apart.

## A second look

An independent tester (a model) found no loss, wrong answer or lost wake-up. It found one slow path, and three gaps in the tests.

**One dead member undid the shorter barrier.** The leader gave up at the first voter that did not answer, and a dead one refuses at once. So every read waited for the whole log again: 1.6 s in the simulator,
against under 0.2 s. Any majority of serving voters will do, so such a voter is now passed over.

**The simulator's faults hardly met that barrier,** since its replicas applied entries in no time. Seeds from 3,000,000,000 have replicas that lag by turns, and a read every 10 ms. 400 passed.
Each of the three fallbacks was then taken out. Without the one for restarts, one seed in 400 failed, so that has a scenario of its own now.
Without the one for changes of voters, or that for eras, no seed failed in five minutes: those two rest on the argument alone.
So do twins: a leader has links to one process of a member, and drops them all when it meets a later one.

**Lockstep caught damage that is taken for an outcome only by luck,** at one seed in 55, since a running member has its pages in its cache, and a start checks them.
Spoiling every page once the member served again caught it in none of 20 seeds: catching up had filled the cache. `bad-cold-pages` holds the member between its start and its catching up, and catches it in 10 of 16.

**The second copy's place had no test.** With two zones of two members it follows the collector, and never into the first copy's zone.

Real processes, with the members 20 ms apart, showed no collected, skipped or stale mail under a flood while members were paused, killed and stopped. Waiting claims were woken by lapses, releases and revocations, behind rivals that hung up.
These are single runs of development builds on a busy machine, so they show only that nothing starves:

| notes a second, 20 ms apart | delivered | before | read | before |
| --- | --- | --- | --- | --- |
| calm | 2,066 | 2,278 | 6,546 | 3,777 |
| a member that runs a tenth of the time, each in turn | 318 to 1,608 | 367 to 1,693 | 2,610 to 5,972 | 2,332 to 4,373 |
| 15 clients send 11,000 a second meanwhile | 326 | 291 | 1,182 | 472 |

An answer that is under way when its mail is collected elsewhere went on for 6 MiB, where it was 3: the rest had been fetched ahead. After a pause of 3 s it was 3 again.
After a revocation only what the sockets held came, as before.

## What is left

- **CPU.** Members take 280 to 370 µs a note together, and one machine 160 to 200. On shared cores that is the ratio. Decoding is 31% of theirs, and applying 29%.
- **Applying** hashes a queue's whole cursor into the digest for each delivery: about an eighth of the store's thread. Once for each entry would do, but changes the digests.
- **Claims** are bound by the API's thread, alone too, at about 45 µs a note. They read each row five times or more, and its lease once for each id.
- Gathered writes and notes without parity, which gained 6% of all CPU in the study, were not built.
- Commands now wait at their own writer, so a member with more shards counts as strained sooner, and passes some on. Whether that settles was not watched.
