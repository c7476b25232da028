# Four syncs from send to readable

**Decision.** A plain office syncs a commit's content beside its flush, and counts the commit beside the next one. A note then waits for 4.2 syncs where it waited for 9.4.
**A message still takes as many syncs in all, so the target of 12 is missed. The two commit loops are not merged.** The reasons are below.

## The problem

A commit synced `bodies`, then `redo`, then `commits`, and a message has three such commits in series: accept, key and deliver. At 50 ms a sync a note took 460 ms on loopback.

## The design

| after | what may happen |
| --- | --- |
| The flush and the sync of content, which run together | Readers see the commit, and long polls wake. The office hears of new mail, and keys it. The next commit begins. |
| The count, on a thread of its own | Every answer to a client, also to a repeat. Shares, receipts and all other changes. Erasure of what the commit freed. A checkpoint. |

The four syncs are the flush that accepts, the flush that keys, the key's count, and the flush that delivers. A reader that polled could always see mail before its count. If that commit is lost, the sender has had no receipt, and sends it again.

- The flush succeeds only if the content's sync does. So a failure of either is a failed flush: nobody sees the commit, and another is written over it.
- One count runs at a time. So only the last commit can lack content, and its slot of `commits` still has the count of two commits before.
- A commit syncs its content first unless this run has itself synced that earlier count. It also does so while the disk fails.
- Each slot is written twice, so that one bad block hides no count. That costs 4 KB a commit.
- A salt begins with 32 bits of its commit's number, so a start finds the last commit's content with no list. 96 bits stay random.

**A start undoes the last commit** only if its slot is sound and shows it uncounted, the parity has not taken it in, and its content fails its tags even with its parity. Content that passes is written again and synced.

## What each fault leaves

| fault | leaves |
| --- | --- |
| A cut tears the flush | As before: the commit is gone, and nobody has heard of it. |
| A cut leaves the flush or the WAL whole, and tears the content | The commit is undone. Nobody has heard of it, and what it freed is still there. |
| The same, in one block | The commit stands, and that block is mended. |
| A kill or a cut before the count has ended | The commit stands, as before. So does the next, if that is whole. |
| The content's sync fails, and a kill comes before the commit is overwritten | The start drops the kernel's copy. The commit is undone, or its content is made durable. |
| A cut in that start | `redo` has the commit until the next flush, and each start gives the same verdict. |
| One bad block of `commits`, with or without a cut | Nothing: the other copy answers. |
| `commits` is lost or both copies are bad, and a cut tears the content | The commit stands, and its content reads as damaged, aloud. A torn key is shared afresh and a torn delivery comes again, but a draft loses its last saved version. 0.7 had no such case. |
| The count fails | The parity takes the commit in before anyone is told, so no start undoes it. Later commits sync their content first. |
| The disk drops both copies of the count and two blocks of that commit's content, and the office stops within 5 s and before another commit | The commit is undone with a warning that names its sent messages and documents, where 0.7 reported a corrupt message. These are the files of an innocent cut. |
| A cut before the count, and two bad blocks in that flush | No client was answered, and no share or receipt has left. The office may have offered or witnessed the id, as before a restore. |

A second reader (a model) tried to refute this before it was merged, and found two holes.

| objection | change |
| --- | --- |
| A failed count only warned, so a confirmed commit looked uncounted. With `bodies` damaged too, it would have been undone. | The parity takes it in. |
| Asking the kernel to drop its copy is only advice. | Content that stands is written again. |

## What an independent tester (a model) found

**A confirmed commit could be undone with no word of its mail.** With `commits` and `bodies` both put back by one commit, an accepted message became unknown to its sender, and the log said that nobody had heard of it. 0.7 fails that message as `corrupt`, by its id.
The files are those of an innocent cut, so the undo stays, and the log now names each sent message and document. A sound message of the same commit goes with the damaged one, which 0.7 would have kept. A delivery that is undone so comes again, with `inbox_rolled_back`.

| option | verdict |
| --- | --- |
| Go on as after a restore whenever a commit is undone | An ordinary power cut would suspend every token. |
| Bury the undone ids as `corrupt` | After an ordinary cut, mail that nobody was told of would read as failed. |
| Undo a torn commit also when `commits` is lost or old | Written, and dropped. The wrong guess was that a torn key fails its message, but it is shared afresh. So this would save a draft in one case, and cost confirmed mail in another. |
| **Name what is undone** | Chosen |

**Tried in vain,** on the log of changed words. A kill came at a random sync of `bodies`, or syncs of one file or of all failed with `EIO` or `ENOSPC`. Starts were killed or failed too, and cut again.
An emulated cut mixed and tore the unsynced blocks of every file. No accepted mail was lost, changed or out of order, none came again once collected, no refused send arrived, and every office started unaided.

| load | cuts | commits undone |
| --- | --- | --- |
| Notes and files of up to 5 MiB, at the sender or the recipient | 498 emulated | 118 |
| Mostly failing syncs, with 317 refused sends | 167 emulated | 56 |
| Bulletins, uploads, backups and `repair`, and in four of nine runs a draft | 201 emulated, and 705 of an ext4 image | 126 |

Each of these changes to the code fails a test: no undo, no wait for the count, erasure before it, no second copy of a slot, and no regard for the parity. No test had guarded the parity's taking in a commit whose count fails.
`failed_count_then_kill.py` now does. One run each of a cut with a full disk, with two bad pages and with an unreadable sector of `bodies` lost nothing. Bursts of read errors in the check of content were not tried.

## What each change gains

`bench/scripts/time_slow_disk.py --notes 20000`, with syncs of 50 ms. One development build had a switch for each change, and ran in turn with the starting point, on a machine with a load of 105 to 300.
The syncs in series are exact. **The rates are noisy, and a checkpoint then came every nine commits.**

| | accepted, ms | readable, in syncs | notes a second |
| --- | --- | --- | --- |
| Before | 153 | 9.6, 9.3, 9.3 | 1,255, 1,280, 1,317 |
| **All** | **102** | **4.3, 4.2, 4.3** | **2,543, 2,607, 2,286** |
| Without content beside the flush | 153 | 7.3, 7.2, 7.2 | 2,092, 2,182, 2,135 |
| Without the count beside the next step | 103 | 6.3, 6.2, 6.5 | 2,380, 2,655, 2,096 |
| Without a pipeline that follows the disk | 102 | 4.3, 4.2, 4.2 | 2,331, 2,096, 2,175 |
| Without several spans packed in a commit | 102 | 4.3, 5.2, 4.3 | 2,464, 2,762, 2,256 |
| Without zeros that ride on the next sync | 102 | 4.2, 4.2, 4.2 | 2,439, 2,607, 2,477 |

- **The pipeline.** A sender kept as much in the making as it had delivered in 200 ms. A train's way through slow disks is longer, so that never grew. It is now five times the least recent wait for a key, up to 1 s.
- **Packing.** A trace of the first build showed the sender's store half of its time in commits that each packed 128 settled messages. A step now packs for half as long as its commit takes, and then pauses for eight times that.
- **Zeros.** The trace also showed six syncs in a row for 1 MiB of zeros each. A step's sync is now left to the next commit, if one comes first.

The last two took those syncs out of the trace, but **show no gain in the rate beyond the noise**. The wrong guess was that the sender's packing set the rate.

With [the later changes to the log](one-log.md), which include 32 commits between checkpoints, the rate was 2,954, 3,149 and 2,950. The starting point, run beside the first two, had 1,392 and 1,389. The target is 3,000, and no release build was timed.

## Why a message does not take 12 syncs

Twenty offices, each with a message every 5.4 s as in the mission, and a prompt reader. 135 messages, of which most were a pair's first. Relays' syncs come on top.

| | syncs a message |
| --- | --- |
| Accept, key and deliver | 9 |
| Collect, and its receipt | 4 |
| First contacts and stamps: 1.2 commits | 2.4 |
| Zeros, at both offices | 1.8 |
| Checkpoints, 5 s after a first commit | 2.9 |
| **all** | **20.0** |

The five steps alone take 13. Nothing below was built, and the savings are read from that count.

| way | would save | why not |
| --- | --- | --- |
| Key in the flush that accepts | 3, and one in series | The office would hear of mail that is not durable. If the commit failed, its id and position would go to the next message, and the office cannot take back its offer or its news to the relays. |
| A contact rides on the next flush | up to 1.7 | The first offer waits for it, and the first delivery for that offer. |
| A stamp rides | up to 0.7 | The next flush is seconds away. No deadline is looked at meanwhile, and a stamp that is held over a pause of the machine bears out wrong dates. |
| A receipt rides for longer than 250 ms, or zeros do | up to 3.8 | Collected mail is erased within about a second. |
| One count for accept and key | 1 | `accepted` would wait for three syncs again. |
| Checkpoints less often | up to 2.9 | Two bad blocks after a cut would cost more than 5 s of commits. |

## Why the loops are not merged

[The plan](one-log.md#what-is-left) begins by giving a plain office's content the members' path, where it is synced before the commit that names it. That is the row "without content beside the flush": 7.2 syncs for 4.2, and about 14% fewer notes a second.
Its other steps build on that one, since a proposal has no content. A merger must go the other way: a member's holder would sync beside the log, with this page's check at its start. That is a new protocol for copies, and no merge.
The code for committing has grown by about 420 lines.

## Tests

`tests/early.rs` in the store tears each set of blocks of the content, spoils each block of the count, and cuts the start. In `tests/bugs/power`, `cut_tears_content_of_last_commit.py` cuts each of the three commits, and `confirmed_before_its_count.py` holds each count back.
`cut_tears_key_and_count_is_lost.py` and `undone_commit_was_confirmed.py` are the two cases in which a start cannot tell.
