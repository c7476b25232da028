# The sweeps of 0.8

CI runs a sample of each [sweep](../tests/README.md#sweeps), and the whole of several had [never run on this version's store](one-log.md#the-sweeps-since-a-start-appends).

**No sweep found a loss. Two did not run whole:** a lone member's blocks, and the calls that fail. The explorer breached on 6 new seeds of 2,760, none with a loss.

The machine had a load of 100 to 500 on 32 cores. **A** is 7a617e75. **B** has the product of a03876cb, which adds small changes in `api`, `node`, `placement`, `protocol` and `roster`, and none in `store` or `group`.
Nothing here ran with 6b659f36, the cap on a member's shards.

| sweep | on | what ran | core-minutes | result |
| --- | --- | --- | --- | --- |
| Members' lines and margins, old disks, and restarts | A | all | 64 | passed |
| Where members keep bodies | B | 100,000 seeds, built for release | 21 | passed |
| Wrong clocks | B | all | 9 | passed |
| Full tables | B | all | 2 | passed |
| Each call to the disk fails | A | **7,404 of 12,996 cases**: see below | 143 | passed |
| The same, around a checkpoint | B | 1,548 cases, of which 1,532 met their fault | 32 | every case passed |
| Each block of a plain office | B | all 2,952 cases | 11 | passed |
| Each block of a lone member | A, and one part on B | **1,752 of about 3,400 cases** | 29 | passed |
| A bad block at one member | A and B | 16 cases at each of five moments | 7 | passed |
| Upgrades of every size | A and B | all 36 cases | 5 | passed |
| Power cuts of an ext4 image | A five times, and B once | `ext4_loses_power`: 72 cuts, with and without a journal | 1 | passed |
| The explorer, full shares | B | 1,440 seeds, 309,475 messages | 11 | **1 breach** |
| The explorer, short shares | B | 1,320 seeds, 286,902 messages | 10 | **5 breaches** |

The blocks ran in 50 parts, not 300, by a copy of the script that takes one of its two offices and has no limit of ten minutes. A lone member had parts 1 to 22: the blocks whose number leaves 0 to 21 over 50, in every file, and all cases in `bodies`.
That is all of `commits` and `parity`, and 22 of the 26 blocks of `store.db`. A case there takes 11 s, nearly all asleep, so the whole needs ten hours of one job.

The power cuts copy the image as it is, and so drop what the kernel has not written. They tear no sector, and strike a plain office only.

Nine runs on A failed when the machine had used all its 32,768 threads, and each said `os error 11`. All were run again, and passed.

## Half of the failing calls never fail

The sweep lists the calls of one life, which makes 32 more commits to reach a checkpoint. But a case's own life goes that far only if it aims at a write or sync of `store.db`.
So a case that aims at the 30th sync of `redo` makes about nine, meets no fault, and passes. Of 207 cases drawn at random, 103 were such. The test's last check does not notice, since it asks only that each kind of call failed once on each file.

We therefore left out the cases beyond these counts, which are a little over the most that a life with no fault made among those 207. Of the 7,404 that were left, 6,548 met their fault.

| calls | reads of `store.db` | of the WAL | writes of the WAL | writes and syncs of `redo` | of `commits` |
| --- | --- | --- | --- | --- | --- |
| sender | 120 | 50 | 11 | 19; 10 | 21; 11 |
| recipient | 105 | 40 | 9 | 15; 8 | 15; 8 |

It also means that a checkpoint's reads, its writes and syncs of `parity`, and the stop after it had never been made to fail. A second run took every life on to a checkpoint, and aimed at each call from 20 before the first write of `store.db` to the end.
Each case kept the promises. The test then failed its last check, that all four kinds of call have failed, since those calls include no rename.

[The patch](patches/aim-the-failing-calls.patch) has both, as `KEEP` and `LATE`. It was not applied, since it changes what CI's sample meets. Aiming that sample well would nearly halve its 20 core-minutes or so.

## The explorer's breaches

The seeds were 57000000..57000120 and 57001000..57003640, the latter in blocks of 120 that took the two sharings by turns.

| seed | shares | what happens | what it is |
| --- | --- | --- | --- |
| 57001556, 57003164, 57003500 | short | A healthy office's message waits 21 to 35 s. | Each has a stolen office's flood and a line of 0.4 Mbit/s, as [the known bug](short-shares.md#the-explorers-seeds) has. |
| 57001055 | short | A rescue, long after the faults have ended. | The checker's mistake. The sender keyed short before it heard of the return to full shares, and was then off. R32 asks for that rescue. |
| 57002878 | full | A second rescue, with one jammer at work. The message arrives. | Needless by the checker's rule, as seed 754's is. It was not traced. |
| 57001351 | short | Mail waits as `no_quorum` for all of 40 minutes. | **New.** See below. |

In the last, 17 relays leave a fleet of 12 within 26 s, each is replaced, and the anchor restarts. The explorer has the delegate attest only if no relay's remembered voters could make a quorum.
One's could, and yet the relays never settle. Why was not traced. With the attestation forced, the seed passes. It fails on A too, and passes with full shares, which draw other faults.

## Stores and backups of each release

Release 0.N wrote format N. All of these passed on B.

| test | formats | what it opens |
| --- | --- | --- |
| `splitmesh-store`, `upgrade::` | 1 to 7 | Saved stores and backups, also with a bad block, a flipped bit or a successor's key |
| `disk_faults`, `upgrade::` | 1, 2 | Stores whose upgrade fails or is cut off at each call |
| `releases_open_whole` | 1 to 7 | The folders, roster and backup that each released program has just made |
| `every_release_opens_whole` | rosters of 0.1 to 0.5 | Signers' folders and files |
| `commands`, `members::upgrading` | 3, 4, 5, 7 | Saved folders of members that were killed or behind |
| `offices_of_every_size` | 5 to 7 | One to six members, stopped or killed |
| `by_hand/members_backups_of_every_release` | 3 to 7 | A backup that a member made |

The last is new. We found no test that restored a member's backup of each release and then read its inbox, history and queued mail.
