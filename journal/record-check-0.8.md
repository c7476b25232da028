# The record check of 0.8

An independent tester (a model), which wrote none of the product, listed the promises, recorded what clients sent and got while nodes failed, and held each record against the list. It did so again after the last fixes.
[The patch](patches/record-0.8.patch) has the scripts, and each run's whole line. It applies to the scripts for 0.7, which are not in this repository, and includes [the earlier port](record-check-of-the-fixes.md).

**In 51 runs with 639,473 accepted messages, none was lost, altered, repeated without a mark or out of order, and no ledger passed its cap,** beyond what the promises admit after a disk goes back.
It found [one open bug and one gap in the documents](#what-it-found). The rig spoiled one run, and part of another.
[A second reading](#a-second-reading-of-the-checker) found that in the seven runs where a recipient goes back, the checker could excuse a repeat with no mark that the promises do not.
[Ten more runs without that excuse](#rollbacks-again-with-no-excuse) had 1,513 repeats after a rollback, and each was marked. They found a second gap in the documents.

## The promises

The sources are the brief, the README, and the guides to the promises, the API, members, mailboxes and threats. The last column has the prefixes of the checker's lines.

| promise | what the record must show | lines |
| --- | --- | --- |
| 1. Accepted mail is delivered once, or reported failed | Each 202 ends as collected, rejected or failed. Mail stays listed until it is collected, and never after. A refused send never arrives. | P3, P32, P36, P56 |
| `failed` excludes delivery, and has a cause | No plain failure is shown. States only go forward. No deadline passes early, or over 3 s late. | P22, P23, P25 to P27, P30, W6 |
| A repeat is marked, and a mark has a cause | Also after a rollback, an early offer, a claim, or a crash with held mail | P38 |
| 2. The bytes are those that were sent | Bodies, ranges, authors and fields, with compression and without. No message that nobody sent. | P4, P42, F |
| 3. No coalition sees over `z` shares | **New:** every ledger of the audit, worked out again from its lanes. Ledgers never change, and members agree on them. `exposure` and `audit check` fit. | Z, P12, P29, P173, A |
| 4. Send order | For each pair, channel and priority, and within a batch | P20 |
| 5. No weaker plan | **New:** every first wave outlasts six jammers. With 32 relays outside the largest operator, nothing new crosses and `can_send` is false. | Z, N |
| Only the root chooses short shares | **New:** none under a full charter, and none for 0.7. After a return to full, short mail arrives only by a full sharing. `exposure` and the audit give the same kinds. | H |
| Keys, batches and bulletins | One key gives one id, and other bytes 409. A batch is all or none. A bulletin stays in its group. | P18, P19, P67, G |
| Lists, cursors and claims | Nothing is skipped or listed twice. One claim holds a channel, from its head. Leases and delays hold. | P28, P39, P40, P59, P60, P63, L |
| Uploads, rejections and dates | Confirmed bytes stay. A rejection has its words. Dates and `after_ms` are true. | T, R, M |
| Tokens | A token sees its own mail. A revoked one never works, and a live one is refused only after a disk went back. | S, P50 |
| Members are one office | One's fault, disk or zone excuses nothing. All list alike. **New:** a rolling restart keeps the incarnation, marks nothing, and mail is accepted meanwhile. | P99, G, U, and all above |
| A mailbox changes no promise | `held` is not `delivered`. Offices that are never on together settle their mail. | B, and all above |
| Nothing is left, and no alarm is false | Bodies are erased, totals are zero, logs hide text, and no honest relay is shut out. **New:** no warning of a rollback without one, and no 507 with room. | E, P184, X, J, P55, V |

### What a client's record cannot show

| promise | why not | what checks it |
| --- | --- | --- |
| Shares go only where their ledger says, and relays only forward | The ledger is the office's own word. | [The lab's taps](../docs/internals/lab.md) and [the simulator](../docs/internals/simulator.md) |
| Keys are fresh, `z` shares reveal nothing, and a mailbox reads nothing | Clients see no share. | The sharing's `secrecy` and `short` tests, and the simulator |
| No short share leaves after a return to full | The record shows only that a full sharing was needed. | The simulator's `short` |
| A share leaves only after its ledger is durable | A forgotten ledger leaves no trace at a client. | The simulator |
| TLS, signatures, and bounds on thieves, memory and stalls | They need an attacker, a tap or a quiet machine. | The simulator's `hostile`, fuzzing, and [the benchmarks](../docs/performance.md) |

These could be recorded, and were not: wrong clocks, revoked keys, mergers, a tighter policy, the anchor's loss, twins, members' backups, `--lose-mail`, `repair`, readers by `part`, the staff page and periods of days.
Nor were the modes `damage`, `full`, `tight`, `sparse` and `growplain` run. Members of 0.8 were restarted in turn, but no later version exists to upgrade them to.

## The runs

Seven offices and 60 relays, or 19 to 21 offices with `strangers`, and 70 s of faults. The first office has three members, or five. In every run offices, members and relays are killed, stopped, paused or cut off, and the modes add to that.
They were release builds without LTO, on 32 cores with a load of 20 to 470. So waits are not judged: mail had to settle, with 100 s of patience after its last progress. The longest drain took 37 s.

The code was frozen at a03876cb, whose program is the same file as that of 0efb738b. 6b659f36 then added the cap on members' shards. Jammers always ran the lab's program of 7a617e75.
No seed was run twice. A first trial of the unchanged scripts, on seed 9100 with `back=2`, had 2,560 messages and line g.

| seed | commit | modes | faults | power cuts | accepted | shown | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9101 | 7a617e75 | `switch twobox starve` | 46 | 0 | 1,000 | 942 | spoiled in part: an office could start no thread, as the machine had 32,768 |
| 9102 | 7a617e75 | `far=20 strangers=12` | 59 | 0 | 1,470 | 1,423 | holds |
| 9103 | 7a617e75 | `old=245 upgrade=25 switch twobox` | 55 | 0 | 958 | 930 | a |
| 9104 | 7a617e75 | `peak=1000` | 25 | 0 | 9,278 | 9,223 | holds |
| 9105 | 7a617e75 | `rolling short jam` | 62 | 0 | 1,649 | 1,599 | b, c |
| 9106 | 7a617e75 | `ext4 logs short twobox majority` | 72 | 33 | 1,272 | 1,224 | holds |
| 9107 | 7a617e75 | `churn=1500 hoard ragged hubaway` | 87 | 0 | 11,139 | 8,949 | holds |
| 9108 | 7a617e75 | `old=136 upgrade=13 twobox wide` | 53 | 0 | 4,166 | 4,038 | **gap 2** |
| 9109 | 7a617e75 | `far=20 strangers=12 short jam` | 108 | 0 | 3,758 | 3,635 | holds |
| 9110 | 7a617e75 | `five zones ext4 hubbox starve` | 88 | 49 | 3,509 | 3,399 | d |
| 9111 | 7a617e75 | `peak=1000 rolling churn=600 short` | 33 | 0 | 42,548 | 42,502 | holds |
| 9112 | 7a617e75 | `back=2,4 switch twobox thin=15000` | 101 | 0 | 3,848 | 3,342 | e |
| 9113 | 7a617e75 | `peak=1500 five zones ext4` | 28 | 9 | 33,403 | 33,357 | holds |
| 9114 | 7a617e75 | `far=20 strangers=12 old=245 upgrade=2 switch twobox` | 92 | 0 | 3,634 | 3,544 | holds |
| 9115 | 7a617e75 | `short switch wide replace jam twobox hubaway` | 55 | 0 | 3,592 | 3,492 | holds |
| 9116 | 7a617e75 | `short switch ext4 hubbox twobox majority` | 101 | 61 | 3,239 | 3,116 | f |
| 9117 | 7a617e75 | `old=1235 upgrade=125 ext4 twobox churn=400` | 100 | 43 | 4,167 | 4,027 | holds |
| 9118 | 7a617e75 | `far=40 strangers=14 ext4 twobox` | 151 | 88 | 2,975 | 2,865 | holds |
| 9119 | 7a617e75 | `short eio power logs twobox` | 41 | 10 | 4,838 | 4,779 | holds |
| 9120 | 7a617e75 | `gentle=12345 switch twobox hubaway` | 73 | 0 | 3,038 | 2,934 | holds |
| 9121 | 7a617e75 | `peak=1500 churn=1900 hoard grow` | 28 | 0 | 23,094 | 23,043 | holds |
| 9122 | 7a617e75 | `short switch apart=10 twobox` | 53 | 0 | 3,664 | 3,523 | holds |
| 9301 | 0efb738b | `peak=1500 ext4` | 27 | 12 | 63,923 | 63,857 | holds |
| 9302 | 0efb738b | `back=2,5 short twobox` | 76 | 0 | 4,779 | 4,425 | holds |
| 9303 | 0efb738b | `five zones ext4 logs majority switch` | 125 | 67 | 3,593 | 3,472 | holds |
| 9304 | 0efb738b | `peak=1500` | 27 | 0 | 118,209 | 118,182 | holds |
| 9401 | a03876cb | `switch twobox jam wide` | 75 | 0 | 2,931 | 2,831 | holds |
| 9402 | a03876cb | `far=20 strangers=12 ext4` | 98 | 59 | 3,535 | 3,462 | f, still `BAD` |
| 9403 | a03876cb | `old=1245 upgrade=12 switch twobox` | 84 | 0 | 3,198 | 3,101 | holds |
| 9404 | a03876cb | `peak=1500 ext4` | 31 | 15 | 30,076 | 30,035 | holds |
| 9405 | a03876cb | `rolling peak=1000` | 33 | 0 | 22,815 | 22,760 | holds |
| 9406 | a03876cb | `ext4 logs short twobox majority` | 103 | 43 | 2,822 | 2,721 | holds |
| 9407 | a03876cb | `churn=1500 hoard ragged hubaway` | 77 | 0 | 6,951 | 5,842 | holds |
| 9408 | a03876cb | `far=20 strangers=12 short jam` | 104 | 0 | 3,141 | 3,072 | holds |
| 9409 | a03876cb | `five zones hubbox starve` | 91 | 0 | 3,278 | 3,114 | holds |
| 9410 | a03876cb | `back=2,4 switch twobox` | 77 | 0 | 2,684 | 2,522 | **bug 1** |
| 9411 | a03876cb | `old=36 upgrade=3 ext4 twobox churn=400 replace` | 67 | 25 | 3,842 | 3,749 | holds |
| 9412 | a03876cb | `five zones peak=1500 short churn=600` | 25 | 0 | 15,124 | 15,038 | holds |
| 9413 | a03876cb | `gentle=12345 switch twobox hubaway` | 66 | 0 | 2,524 | 2,416 | holds |
| 9414 | a03876cb | `eio power logs twobox` | 49 | 8 | 3,185 | 3,106 | holds |
| 9415 | a03876cb | `rolling short jam` | 93 | 0 | 3,887 | 3,770 | holds |
| 9501 | 6b659f36 | `peak=1500 ext4` | 29 | 12 | 32,923 | 32,879 | holds |
| 9502 | 6b659f36 | `rolling peak=1000 short` | 31 | 0 | 36,531 | 36,501 | holds |
| 9503 | 6b659f36 | `five zones hubbox majority ext4 switch` | 100 | 51 | 4,569 | 4,435 | holds |
| 9504 | 6b659f36 | `five zones peak=1500 churn=600` | 33 | 0 | 74,929 | 74,841 | holds |
| 9505 | 6b659f36 | `old=14 upgrade=1 twobox jam` | 71 | 0 | 3,448 | 3,335 | holds |
| 9506 | 6b659f36 | `far=20 strangers=12 grow` | 101 | 0 | 3,153 | 3,086 | holds |
| 9601 | 6b659f36 | `back=4 switch twobox aim` | 79 | 0 | 3,179 | 3,076 | holds |
| 9602 | 6b659f36 | `back=4 twobox aim` | 61 | 0 | 3,129 | 3,081 | holds |
| 9603 | 6b659f36 | `back=4 switch twobox aim` | 83 | 0 | 3,499 | 3,402 | holds |
| 9604 | 6b659f36 | `back=4 twobox aim` | 56 | 0 | 3,377 | 2,975 | spoiled: the script copied a store that did not exist yet, and left that office off |

Mail that was not shown was cancelled or expired, or its sender went back. A letter is a line that is [traced below](#the-other-lines). Every record was judged again by the final checker.

| variant | modes | reached, in all runs | from a03876cb on |
| --- | --- | --- | --- |
| Short and full shares | `short` | 155,144 and 525,138 ledgers | 77,600 and 220,088 |
| A change of sharing with mail in flight | `switch` | 115 charters, and 108 short messages that only a full sharing could finish | 54 and 47 |
| Mixed with 0.7, in offices and relays | `old`, `upgrade` | 12 offices upgraded under load | 4 |
| Power cuts | `ext4`, `power` | 585, most by stopping a real ext4 without a flush | 213 |
| Members fail at a peak, or restart in turn | `peak`, `rolling` | | 49 faults, at up to 3,071 accepted a second |
| First contacts | `far`, `strangers` | 430, of which 182 surely had an early offer: the recipient showed mail while it was mute | 189 and 81 |
| Many channels | `churn`, `hoard` | Up to 1,905 in a run | 1,338 |
| Too few relays | `starve` | 7 spells of 11 s | 3 |

A peak is as much as four clients can have accepted. The backlog at a fault was at most 1,810 messages, so **these hubs were busy, but not overloaded.**

## What it found

**1. A file failed needlessly, and its sender warned of a rollback that it never had. This is open.** On seed 9410, a file of 22 MB left in short shares, from a sender that had restarted since accepting it. A cancelled note followed in its channel.
The sender was killed as the last piece arrived, and the file was rejected. The recipient then went back to a copy, the root returned to full shares, and the recipient was wiped.
Two seconds after both had started, the file read `failed`, as `incomplete` with `maybe_delivered`, and the sender logged `outbox_rolled_back`.

Promise 1 allows that report. But a sender should send again what a recipient has lost, and the warning tells people to resend mail. The warning comes when a recipient has skipped a piece that is still owed.
Only the last piece has a full rescue, and one piece has a sealed copy. The first guess was that a receipt of the old store had settled only the earlier pieces. [The trace](#the-cause-of-bug-1) points to the rejection's words.
The patch's `file_after_a_wipe.py` tried mailboxes, a collect, a restart, a cancel, held mail and the change of sharing, and the file came again in all 12 rounds that it finished. Seeds 9601 to 9603 delivered 102 files to such a recipient, and none failed so. No other run has a false warning.

**2. A sender on 0.7 does not mark held mail that comes directly.** After a recipient's crash, the guides promised that mark. [The fix](record-check-of-the-fixes.md#the-two-bugs) is the sender's, so a mix lacks it.
Seed 9108 had four such messages, each shown once. The mailbox guide now says so. The checker admits it only where one of the two offices still runs 0.7.

### The other lines

| | line | cause | the checker now |
| --- | --- | --- | --- |
| a | Held mail has no sealed copy in its `exposure` | 0.7 counted none, as the changelog says. | Admits it for mail that 0.7 accepted |
| b | An office that never crashed gets `cannot_tell` | The set-up stops `up` at once, with its relays. The doubt is dated before the load. | Admits only that date |
| c | Mail is marked with no crash | A claim was repeated under its key after its lease. That is a second claim of the same name, so the mark is right. | Tells them apart by `attempts` |
| d | 507 with 1.3 GB free | Up to 65 MB were queued as relays returned from too few, and room is set aside for keys of up to 30 times that. From the times and the code alone. It was seen in the counts. | Has a check, which admits that case |
| e | An operator's most in `exposure` rose | A full rescue was wider than the short sharing, and that figure is of all sharings. | Lets it rise with any further sharing |
| f | A 500, or an `exposure` without its ledger | The request was under way as the script stopped that file system. | Admits the 500 |
| g | 4 KB are in use at the end | A copy brought back an upload that was open. | Admits those uploads' bytes |

One excuse is gone: with over 97 channels, mail could end as `delivered`.

## A second reading of the checker

Another independent tester (a model), which wrote none of those changes, held each against the README and the promises. It read the patch and the product, and planted errors in the record of seed 9410, the only one that was kept. It ran no network.

**None of the eight changes can hide a lost message, other bytes or a repeat with no mark.** Five excuse more than their cause needs.

| | does it excuse only what is admitted? | what it could hide |
| --- | --- | --- |
| a | Nearly. The changelog exempts copies from before 0.8, but the checker goes by when the mail was accepted. | A missing count of a copy that 0.8 sealed of 0.7's mail. Its ledger is still checked. |
| b | Yes. The operations guide names a run with no link. The doubt must be there before the load, and a later one would move its date. | Nothing |
| c | Yes. A key holds for `lease_s`, and the mark is set on what an earlier claim had. The earlier lease must still have ended. | Nothing. It only allows a mark, and other lines demand one. |
| d | The check is new, and promise 5 allows a refusal. But with `ext4` it admits any office's 507 while relays are scarce and for 15 s after, whatever is queued. The cause is still inferred. | A needless refusal. A refused send that arrives is still `BAD`. |
| e | A rise is right. But it sorts answers by their count of sharings, and not by time, so it would let the figure fall with that count. A planted fall was missed. | An `exposure` that forgets a sharing. The audit's own checks remain. In seed 9410 none of 1,702 messages from sound disks has a fall. |
| f | Yes. It needs `ext4`, an I/O error, and a kill of that node during the request or half a second before. A 500 accepts nothing. | Nothing |
| g | Uploads do last a day. But it also counts those that began after the copy was made, and each at its whole length. | So many bytes left unerased at an office that went back. Counts of messages must still be zero. Seed 9410 has no such allowance, and 200 planted blocks were caught. |
| gap 2 | **No.** Only the mailbox guide exempted a sender on 0.7, and the promises did not. The checker also exempts a recipient on 0.7, by either route. | Only a missing mark on a first showing, at an office that never went back. But that mark guards against [a real repeat](record-check-of-the-fixes.md#the-two-bugs), which a mix with 0.7 still allows. No run had both `old` and `back`. |

**The `BAD` line of seed 9402 is rightly kept.** The rig caused the failed read, but the answer is the product's. If a ledger cannot be read, `of_message` in `crates/api/src/outbox/exposure.rs` answers 200 with the figures of the first sharing, by the rules of its time.
That leaves out rescues, sealed copies, a later merger and `kind`. Only the absence of `sharings` shows it, and the API guide does not say so. It leaks nothing, and is now a known issue. That record was not kept, so this rests on the code and on the account above.

**An older excuse is wider than any of these.** The line `P38 shown again unmarked` is `KNOWN`, as it was for 0.7, if both offices ever went back, or if the recipient has a mailbox and ever went back to a copy or a snapshot.
The promises now give the mark in both cases, but for a stopped office's snapshot whose undone run the relays never heard of. So in the seven runs with `back`, "holds" does not show that every repeat was marked.
Seed 9410 has no such line, even as `KNOWN`. The other six cannot be judged again.

## Rollbacks again, with no excuse

A third tester (a model) took that excuse out, and ran ten new seeds on the release program of the final code, which last changed in 6b659f36.
A record cannot show whether the relays heard of an undone run, so every unmarked repeat is now `BAD`, to be judged by hand. The mark is also demanded after any rollback, whatever the cursor's incarnation.

**None of 1,513 messages that were shown again after 68 rollbacks lacked its mark.** Of 62,165 accepted messages, none was lost, altered or out of order beyond what the promises admit.

Most repeats prove little, since a start marks all that is in the inbox. So the table also counts those that **came again**: they were sent after the copy was made, or the disk was wiped, and the first run after the rollback showed them.
Of those, **both** counts mail whose sender also went back in between, and **mailbox** counts mail whose recipient has one and went back to a copy or a snapshot. These are the two kinds that were excused, and they overlap.

| seed | modes, all with `twobox` | rollbacks | accepted | repeats | came again | both | mailbox | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9701 | `back=2,4` | 8 | 5,404 | 342 | 37 | 0 | 1 | holds |
| 9702 | `back=4,5 short` | 7 | 6,178 | 62 | 6 | 0 | 6 | holds |
| 9703 | `back=2,4,5 switch` | 5 | 4,667 | 110 | 4 | 0 | 0 | holds |
| 9704 | `back=3,4,5` | 8 | 6,873 | 48 | 4 | 0 | 3 | holds |
| 9705 | `back=2,4 short together` | 11 | 7,309 | 429 | 163 | 16 | 3 | holds |
| 9706 | `back=4,5 together` | 6 | 6,679 | 68 | 11 | 10 | 7 | **gap 3**, still `BAD` |
| 9707 | `back=3,4,5 short together` | 9 | 6,241 | 36 | 19 | 10 | 11 | holds |
| 9708 | `back=2,5 switch together` | 8 | 6,121 | 321 | 79 | 12 | 14 | holds |
| 9709 | `back=4,5 short together` | 1 | 6,414 | 86 | 0 | 0 | 0 | holds, and proves little |
| 9710 | `back=3,4,5 together` | 5 | 6,279 | 11 | 7 | 3 | 3 | holds |
| all | | 68 | 62,165 | 1,513 | 330 | 51 | 48 | |

Chance gave no case of both in the first four runs. So the new mode `together` puts a sender back to when mail waited, and its recipient to before that mail came. Office 3 is the mailbox.
No run aimed at the admitted case of an unnoticed snapshot. None mixed in 0.7, or cut power.

**The check can fail.** In the records of 9705 and 9706, the mark was taken off one real repeat of each kind. The old checker called all four `KNOWN`, and the new one calls them `BAD`.
Of all 133 planted errors, the record of 9705 shows 131, and has no case for one. It misses `P38 held through a crash`, which needs a killed office with a mailbox that never went back. That run has none, and the record of 9701 shows it.

| excuse | now |
| --- | --- |
| Mail out of order, or shown though it failed, at a recipient with a mailbox | It needs a snapshot, and a mailbox that went back too. No run used it. |
| a | Unchanged. The record does not say when a copy was sealed. |
| d | Only at offices on the small disks of `ext4`. It still ignores what is queued, and no new run had `ext4`. |
| e | A figure or a count of sharings that falls with time is `BAD`. A planted fall is caught. |
| g | Only uploads that began before the copy was made. Each still counts at its whole length. |

**Gap 3. After a sender's rollback, collected mail can read `unconfirmed` within seconds.** On seed 9706 three messages were delivered, and then collected during a run of their sender that was undone 4 s later. They ended as `delivered`, with `unconfirmed`.
The promises admit that only after 64 later messages, or once the channel is "long forgotten". The recipient had shown mail of that sender in 87 queues, so it was past the 64 at which it forgets settled cursors.
`Watermark::note_collected` keeps no digest of a cursor that has had a rejection, and this one had six. That fits, but is inferred from the code and was not reproduced.
Each message was collected once, and `delivered` is true, so none of the five promises is broken. It is now [a known issue](../docs/known-issues.md#smaller).

## The cause of bug 1

**A rejection's words settle a file's earlier pieces without its last.** The same reader traced this from the record and the code. It has not been reproduced.

The record and the logs show this. Times are seconds into the run.

| time | what happened |
| --- | --- |
| 78.55 | The sender is killed. The file has six pieces. Its `after_ms` never has a `delivered`, so the sender had not heard of the last. |
| 78.57 to 78.85 | The recipient lists the file, is told to stop, and **rejects** it, with the text `never`. |
| 79.98 | The recipient, still stopping, reaches the mailbox, whose pause has just ended. |
| 80.17 and 86.43 | It goes back to a copy, and is then wiped. |
| 86.25 | The sender starts. Of the six pieces, only the last ever has a full rescue. One has a sealed copy. |
| 88.55 | The file fails, and the warning comes in the same instant. |

The code shows each of these steps. That they are what happened is inferred, since no log names a parcel or a piece.

1. The recipient rejects every piece (`store/inbox.rs`). As it stops, it leaves a receipt and the words at the mailbox.
2. The sender drops the receipt, since that store has ended (`Outbox::on_receipt`). **Words name no store, so they still count** (`open_parcel`).
3. `Queue::on_words` settles those of the positions that it knows were delivered. That is the first five pieces. The last stays pending, and the five can no longer be sent.
4. The next offer owes only the last piece, which is rescued since the charter is now full. The new store skips the five, finds the sixth `Stray`, and skips that too.
5. `record` sees a skip of a piece that is owed and was never delivered, in a queue of an ended incarnation. It takes that for its own rollback, and warns. The store fails the file as `incomplete`.

That fits the one rescue and the one copy. It also explains the misses: `file_after_a_wipe.py` collects and never rejects, and the explorer rejects nothing. The simulator's checker would also allow `incomplete` once a recipient has gone back.
Short shares and the cancelled note play no part. A kill and a mailbox only widen the window in which words come without their ack, and one loss of the recipient's store is enough. The warning needs a sender that has restarted since it accepted the file.

**By the code, this path loses no mail silently and breaks none of the five promises.**

- Words exist only once an application has turned down the whole file. So it cannot strike a file that nobody has seen. A plain collect sends no words, and a receipt of an ended store counts for no piece.
- Clients see only the last piece, which stays pending until it fails. It has left, and no store that lost the file can vouch for the run that showed it, so [it is in doubt](../docs/internals/protocol.md#marks) and reads `maybe_delivered`.
- A stray piece is never shown, and later mail goes on in order.

The harm is a misreport. The sender never sees the rejection or its text, and may send a file that was turned down. The warning changes no state, but its advice is to send mail again, and that would come under new ids.

**The smallest fix** is in `Queue::on_words`: leave out each run of `inner_pieces` whose last piece is unsettled and is not settled by the same words. The recipient tells unheard words again, and a new store gets the whole file, marked.
It changes neither the wire nor the store. To drop the words of an ended store instead would need a new field, and to mute the warning would leave the failure.
Its test would lose the last piece's ack, reject the file, let the words through, and wipe the recipient. Neither is written, since the code was frozen. The explorer should also reject some mail.

## Planted faults

**In records.** Before [the last ten runs](#rollbacks-again-with-no-excuse) added three, there were 130 errors, of which 79 were new, so that every line of the checker that could say `BAD` had one. Each was caught. The record of seed 9401 shows 126, and has no case for the other four.
That of 9410 shows 129. It misses a showing after a collect, at an office that went back. The checker admits much at such offices, so those runs prove less: on 9112 and 9601 it missed up to five, of which two were planted too early in the run.

**In the product.** These are bugs of `crates/planted`, in a build of 7a617e75 that arms them.

| bug | seed | caught as |
| --- | --- | --- |
| `ShortOutlivesPolicy` | 9201 | 7 short messages went on after a return to full. |
| `EarlyOfferUnrecorded` | 9202 | 15 were shown again with no mark. |
| `AcceptBeforeSync` | 9203 | 41 answers ran ahead of the store, such as mail shown after its collect. None was a lost message. |
| `TooFewRelays` | 9204 | 2,229 ledgers passed the cap and lacked spare shares, and 303 messages crossed with too few relays. |
| `SkipTagsAndDigest` | 9205 | 595 showings had other bytes or fields, and 76 were of mail that nobody sent. |
| `ReleaseOutOfOrder` | 9206 | 7 came out of order. |
| `BarrierSkipped` | 9207 | Members gave stale answers: unknown mail, missing mail, and mail after its collect. |
| `TrustMailbox` | 9209 | 54 read `delivered`, and were in no inbox. |
| `LoggedBeforeSecondCopy` | 9208, 9211 | **Missed twice** |
| | 9212 | 50 failed as `corrupt`. |
| `RetryOffLedger` | 9210 | **Missed,** as it must be: only a tap sees it. |

The two misses showed that the rig was too kind. It wiped a member only once the office said that it could spare one, and with that bug the office seldom said so.
With `peak` it now waits only for the last fault to heal, and then strikes whatever the office says. Seeds 9104 and 9113 had the kinder rig, as do all runs without `peak`.
Until seed 9304, a fault could also come at the very end of its surge.
