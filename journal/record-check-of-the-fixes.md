# The record check of the fixes

An independent tester (a model) wrote a load script and a checker for 0.7, apart from the project's own. Another, which wrote none of the fixes, ported them and ran
20 new seeds. [The patch](patches/record-0.8.patch) has the port as [a later check](record-check-0.8.md) left it, and the four scripts that traced its finds. It applies to the scripts as they were for 0.7, which are not in this repository.

**It found two bugs, and both are fixed.** Only 8 of the 20 runs have no `BAD` line. Each other line is traced below. No run shows lost or altered mail, a second id or a leak, beyond what the promises admit after a disk goes back.

## The runs

Seven offices and 60 relays, with 70 s of faults, at most five runs at a time. They were development builds, on 32 cores with a load of about 60 to 240. None failed in its set-up, and no seed was run twice.
Runs 1 to 12 had neither fix, 13 to 15 the first, 16 and 17 also half of the second, and 18 to 20 all.

| run | seed | modes | accepted | shown | requests | `BAD` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 8801 | `ext4 logs fast twobox majority` | 2,342 | 2,249 | 13,851 | bug 1 |
| 2 | 8802 | `eio power` | 3,794 | 3,681 | 16,129 | bug 1, a |
| 3 | 8803 | `back=2,5,4 twobox fast` | 3,407 | 3,103 | 15,975 | b |
| 4 | 8804 | `full twobox` | 4,453 | 4,348 | 19,572 | bug 1 |
| 5 | 8805 | `gentle=12345 jam wide twobox hubaway fast` | 2,911 | 2,784 | 12,553 | c |
| 6 | 8806 | `five zones power logs twobox fast majority` | 2,371 | 2,293 | 12,166 | none |
| 7 | 8807 | `growplain ext4 grow twobox` | 3,816 | 3,689 | 15,598 | bug 1, d |
| 8 | 8808 | `damage logs twobox fast` | 2,931 | 2,822 | 13,332 | bug 1, e |
| 9 | 8809 | `hubbox majority grow fast logs` | 3,248 | 3,070 | 19,684 | bug 1 |
| 10 | 8810 | `eio=sync,write power five` | 3,305 | 3,211 | 15,611 | none |
| 11 | 8811 | `ext4 five zones hubbox fast back=2,5` | 3,008 | 2,423 | 13,784 | bug 1, b, d, f |
| 12 | 8812 | `full eio power twobox hubbox` | 3,272 | 3,210 | 16,127 | bugs 1 and 2, g |
| 13 | 8813 | `gentle=12345 twobox hubaway fast` | 3,297 | 3,175 | 15,593 | none |
| 14 | 8814 | `ext4 logs twobox fast majority` | 3,754 | 3,616 | 17,082 | d |
| 15 | 8815 | `full logs twobox hubaway` | 3,867 | 3,751 | 17,841 | none |
| 16 | 8816 | `eio=read,read,write,sync fast power twobox` | 4,302 | 4,197 | 19,438 | none |
| 17 | 8817 | `full eio power logs twobox hubbox` | 4,746 | 4,651 | 22,540 | none |
| 18 | 8818 | `eio=read,read,write,sync fast power logs twobox` | 4,798 | 4,691 | 21,119 | h |
| 19 | 8819 | `ext4 logs five zones majority twobox fast` | 4,003 | 3,871 | 19,857 | none |
| 20 | 8820 | `back=2,4 twobox fast power` | 3,986 | 3,849 | 19,201 | none |
| all | | | 71,611 | 68,684 | 337,053 | |

The patch's `new.txt` has each run's whole line. Mail that was not shown was cancelled, expired or damaged, or its sender went back. Runs 3 and 11 each had all four kinds of going back.

## The two bugs

**1. Held mail could be shown twice with no mark.** The new mark after a crash covered only mail that comes by the mailbox. A sender that is on sends that mail directly too, and it doubted only what a run with an offer could have shown.
The checker saw 539 such messages, each with a direct sharing. A script then showed the harm, on 0.7 too: a snapshot of a running recipient, a fetch, a collect, and a rollback that the relays do not notice.
The first try was noticed, since the relays hear of a run's first delivery at once.
A sender now doubts all that it has sealed if the recipient's greeting admits a gap since its last offer. The greeting had that already, so the wire is the same. The test is `held_mail_comes_again_directly`.
The cost is more marks: a gap is any crash or unwitnessed start since the two last met, also one from before the sealing.

**2. Read errors that pass made a lone office spoil its WAL.** This came with the redo log. Any failed read began a mend, which took each further one for a bad sector, and zeroed the rest of that block.
With three reads in ten failing, an office gave 151 answers of `corrupt` in 3 s. In scripts it stayed stuck after the errors had ended, sent nothing for 90 s, failed a `UNIQUE` constraint, or exited. A restart cured the two cases that were tried, with no loss. 0.7 passes those scripts.
A mend now first reads the WAL, each frame up to 20 times, and writes nothing if it is sound. The test is `some_reads_fail`.
That still stuck when seven reads in ten failed, as some frame then fails 20 times. So a mend also waits while any frame reads only at a later try. A script then passed 14 rounds each at three, seven and eight in ten.
Errors that begin in the middle of a mend, and the `UNIQUE` failure, are in [one-log](one-log.md#what-a-second-tester-a-model-found-in-those-fixes).

0.7 has a like fault at a start: with 5 reads in 1,000 failing after a kill, it came up a commit short and then refused its store. Today's code bore 15 such starts.

## The other lines

The checker still calls these `BAD`, but for g, which was a fault of the script.

| | line | cause | 0.7 |
| --- | --- | --- | --- |
| a | A deadline passed, and the mail still read `held` 3.5 s later | Every sync failed for those 4 s, so `overdue` could not be stored. | The same, by a script |
| b | A file's last piece has no ledger | Its sender was restored from a backup made between the pieces. The audit does not pass that office. | The same, by a script |
| c | An office that never crashed gets `cannot_tell` | `up --members` restarts the first office a quarter of a second after its first start, before the relays can bear that out. **So this known case has not gone:** it exits 5 where it exited 1. | Known |
| d | One 500 with an I/O error | The request was under way as the script shut its file system down, under 25 ms after the stop signal. To wait for the stop would let syncs finish, and soften the cut. | Not run |
| e | An upload got 404 | Bits in that office's bodies had been flipped five times since its last `PATCH`. [A damaged upload is ended](bugs/damaged-upload-never-ends.md). From the times and the code alone. | That code is older |
| f | Room is in use at the end | A copy and a backup brought back uploads that their clients had since finished, and one recipient keeps a piece of a file that its sender forgot. Both expire later. One figure is exactly an upload's length, and the other two are from the times alone. | Not run |
| g | The load script lost a thread | An `exposure` has no `sharings` while its ledger cannot be read. The script now records that, and allows it only with `eio`. | That code is older |
| h | One 500 for a `HEAD` | That member's reads were failing, and tokens are now read from the store. With `eio` the checker allows a 500 that says `internal`, but a `HEAD` has no body. | Not run |

Runs 16 and 18 ended with 43 and 25 MB of bodies not yet erased at a mailbox. The checker for 0.7 already admits that with `eio`, since the next try takes a minute. That try was not awaited.

## The port, and why it is as strict

| was | is |
| --- | --- |
| A waiver for each killed office | Only such an office may have the doubt `unwitnessed`. A moved one may have `incomplete`, and one that went back either, or the word of the relays or a recipient. Any error used to pass there. The exit code must fit the verdicts. |
| Any 401 is a breach | Each disk that goes back explains one spell of 401s for a token, which ends at its next success. Any other is a breach. The load resumes a token, or makes a lost one again. |
| `exposure` counts the audit's sharings, and never changes | The same for its direct sharings. An operator's most may rise only with a sealed copy. The cap binds every sharing. |
| Members are replaced with no option | The same, and to be asked for `--lose-mail` is now a breach. New members were always given a port. |

These promises were not checked, and now are:

- A revoked token never works, also after a rollback and a `resume`. No token works after a restore, a copy or a wipe until someone acts.
- An office that was restored, copied back or wiped does not pass its audit.
- Held mail has a sealed copy in its `exposure`, and is marked after its recipient's crash.
- `received_at` is not before the send, within 0.1 s.
- `redo`, the database and its WAL show no subject or body.
- With the new mode `logs`, either log will do after a kill, and `redo` bears a bad block after a power cut.

The checker had no excuse for the two known bugs, only a label and a sentence, which are gone. No `after_ms` was too short in any run.

`--plant` now has 51 errors: the 35 of before, of which three are ported, and 16 new. Each is caught. The record of seed 8806 shows 46, and has no case for the rest: that of 8803 shows three, and that of 8804 two.
On the record of 8803 five others are missed. Its offices went back, and the checker admits much there, so such a run proves less.

## Not covered

The staff page, upgrades and mixed versions, clocks and sleep, backups of members, `--lose-mail`, `repair`, `key adopt`, the roster's changes, and bulletins' own keys. Nor were the modes `thin`, `tight`, `churn`, `hoard`, `apart`, `sparse`, `large` and `replace` run.
`power` misses the writes to `bodies`, which bypass libc, and `ext4` does not. Seeds choose the faults, but not their timing, so a run cannot be repeated exactly.

## What the new mark costs

Another independent tester (a model) had held mail come directly, once for each case.

| before the mail came | marked | on 0.7 |
| --- | --- | --- |
| Clean stops, quick restarts, a shift with no link or an upgrade from 0.7; for members, clean stops or that upgrade | no | no |
| A first contact, and the recipient has never crashed | no | no |
| The recipient crashed, and has met the sender since | no | no |
| It crashed, ran and stopped cleanly before the mail was sent, and has not met the sender since, or ever | **yes** | no |

So one old crash marks the first held mail that comes directly from each such sender. That sender's next mail was not marked.
