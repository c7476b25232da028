# Checks that were changed

When a fault test fails, the system is fixed. If the test is wrong, it is replaced by one as strict, and the change gets a
second reading. The first part of this page is that reading at 457ef56, and the later ones cover what changed after [0.1.0](#since-010) and [0.2.0](#since-020).

| change | was the old check wrong? | is the new one as strict as the rules allow? |
| --- | --- | --- |
| Outside check: marks after a sender's restart | Yes | It was not. Tightened. |
| Outside check: repeats after a later run | **No.** It had found a bug, fixed in 02c6f06. | It was not. Tightened. |
| Outside check: `never_weaker` | Yes, by milliseconds | Replaced here, and read again apart from this: it still fails a sender that keys after saying that it cannot. |
| Witness: marks in a first run | Yes | No: any restart of the sender excuses them. |
| Witness: mail for a revoked office | Yes | Yes |
| Witness: reordering after a restore | Yes | No: it would not notice the loss of 02c6f06. |
| `stolen_recipient.rs`: a wait of 2 s | Yes | Yes |
| `one_peer_cannot_take_a_pool` | Its figure never changed: 4 MiB of 12. | Yes |

## The outside check

**Marks.** A sender with no note of the recipient's run, and a recipient in its first run, look exactly like a wiped
recipient, so the mark is needed. But the check admitted it after any restart of the sender. It now admits it only if the sender
started from a disk that had seen no delivery to that recipient.

**Order.** A repeat after a later run is a breach again, but for the cases in [the promises](../docs/promises.md#what-remains). The
records of seeds 6 and 7 from before the fix now fail, with 1 and 33 breaches. Seed 1 had failed on a mark, which is still admitted.

The promises page said that order can break for a message "delivered more than 8 starts ago". On real processes (back up, collect,
restart with mail each time, wipe the recipient, send, restore) it held after 1 and 7 starts, and broke after 8 and 9. It also broke
for a message accepted 8 starts ago and delivered only one start ago. The page was corrected, and the check follows it.

The old check silently excused a given-up message that was first shown late, if both offices had rolled back at all. That is now
counted, and needs the sender to have forgotten giving up, and the recipient the later message. Three drafts of this were too
strict. Each failed a run that the old check passes, and in which no disk could have known better:

| seed | the draft's mistake |
| --- | --- |
| 7 | It had no such exception. |
| 4100 | It took a live backup to hold nothing from after the moment that it was asked for. |
| 4107 | It demanded that the sender had also forgotten the later message. |

**Never weaker.** Seed 4101 failed the check as it stood. A message sent 27 ms after 37 of 72 relays had died was keyed with `z` = 31
and `k` = 1, kept its cap, and crossed on the 35 others. That was once in 109 starvations, on 3 crowded cores. The likely cause is that
the sender had not yet read all the closes, and a plan is judged on what it knows. In 12 directed starvations `can_send` was false
within 7 ms, and none of the 120 messages sent after that was keyed. The check now starts when the sender says so, or after 1 s
of running if it does not.

## The simulator's witness

The old forms of the first two checks were never committed, so they are judged from [their description](simulator.md#checks-that-were-wrong).

- **Marks.** Wrong for the reason above. The new check also excuses a sender that does hold the note. Only the outside check
  holds that case.
- **Revoked mail.** An office's id outlives its key, so waiting is right. The new check, in `explore.rs`, demands the reason and then
  the settling. But the witness never clears `revoked`, so at a successor it goes on excusing "failed, and then delivered".
- **Reordering.** Going back at both ends can be undecidable, so the old check was wrong. The new one excuses any resurrected message of an
  unheard-of run, even among the last 8, which only a test in `rollbacks.rs` and the outside check hold. Across the recipient's disks
  it excuses any resurrected message, without counting it. In the 1,500 rollback seeds below 9,000, the excuse on one disk was used 52
  times, each after a wipe of the sender, so it hid nothing there.

## The swollen message

A wasteful plan now waits as long as it would take to send, here 1.44 s. With the old 20 ms the next wide report would replace it, and
nothing would swell. With 2 s the test passes, and keys one message of 18 MB. With the branch of the guard in `launch.rs` patched out
of the test's binary, it keys all ten and fails, with 180,127,440 bytes in use.

## Seed 109910

The test is wrong: its traffic does not fit. The seed draws two operators of 33 relays under the real policy, so the only safe plan
is `n` = 66, `z` = 59, `k` = 1. When the faults stop, 67 messages await a 400 kbit/s uplink: six with shares of 279,479 bytes, one of
17,328, and sixty of at least 4,096.

| | shares | time on the link, of 2,400 s allowed |
| --- | --- | --- |
| the 60 shares of each that decode, with no headers | 116.4 MB | 2,328 s |
| the same, with 52 bytes of TCP/IP for each 1,448 | | 2,412 s |
| whole first waves, with TCP/IP | 128.0 MB | 2,653 s |
| sent | 114.7 MB | 2,400 s, with the link 99% busy |

No share was sent twice, and each wave ended early on its receipt. The seed and the limit are unchanged.

## The runs

`outside_check.py --seconds 180` on the binary of 457ef56, two at a time on 3 cores, with data in memory. Each had 79 to 97 restarts
of offices, 24 to 29 rollbacks and 298 to 401 restarts of relays, and settled within 5 s. Seeds from 4108 on were first run after the
last draft of `order`, and the others' records were judged again by it. All ran under the old `never_weaker`.

| seed | messages | admitted: first shown late | admitted: marks | breaches |
| --- | --- | --- | --- | --- |
| 1 | 19,791 | 0 | 0 | 0 |
| 6 | 21,387 | 0 | 10 | 0 |
| 7 | 21,754 | 10 | 0 | 0 |
| 4100 | 20,159 | 3 | 0 | 0 |
| 4101 | 19,717 | 0 | 0 | 1, `never_weaker` |
| 4102 | 21,081 | 0 | 14 | 0 |
| 4103 | 21,357 | 0 | 0 | 0 |
| 4104 | 17,435 | 5 | 1 | 0 |
| 4105 | 18,505 | 2 | 0 | 0 |
| 4106 | 20,838 | 0 | 0 | 0 |
| 4107 | 21,159 | 5 | 14 | 0 |
| 4108 | 20,248 | 0 | 0 | 0 |
| 4109 | 19,889 | 1 | 3 | 0 |
| 4110 | 21,163 | 5 | 0 | 0 |
| 4111 | 21,349 | 2 | 23 | 0 |

No run showed a repeat out of order.

Two more ran on the binary of 385dcf3, with the new `never_weaker`, and found no breach. Seed 4112 had 20,740 messages, with 7 first shown
late and 1 mark admitted, and seed 4113 had 21,419, with none. In all 14 starvations every office said `can_send: false`.

## Since 0.1.0

A second reader went through every test and check that differs between f2fa07f and b1552ed.

| change | was the old check wrong? | is the new one as strict? |
| --- | --- | --- |
| Witness: order on one disk, marks, failed and then delivered, delivered but lost | Too lax | Stricter. It closes the gaps that the first reading found, and counts what it excuses across disks. |
| Witness: causes of `superseded` | **No.** The product changed. | **Wider**, and a little wider than it need be. See below. |
| `explore`: time to settle | Yes, [for seed 109910](#seed-109910) | Yes. None of 12,000 other seeds used the extra time. |
| `explore`: seeds that leave 6 when divided by 12 | No | Yes. They draw forks in place of plain rollbacks, and no failure was dodged. |
| `rollbacks.rs`: no count of "resurrected after later messages" | No | Yes. That case is now a breach, which the test's last line checks. |
| `splitmesh-lab check`: order of repeats | Too lax | Stricter |
| Outside check: a revived run after a later one | Too lax for the new protocol | Stricter. It is admitted only where an office ran 0.1.0, and then more freely than before. |
| Outside check: three more cases admitted | No | Yes, without `--forks` and `--released`. Each needs a fault that only those draw. |
| `one_peer_cannot_take_a_pool`: 8 MiB of 12, not 4 | **No.** The product changed. | One peer may hold more, but another must now get 6 MiB, not 1. |
| Store: the disk levels off | It could not survive packing. | Yes. See below. |
| Store: an idempotency key expires | No | Stricter: gone after 25 hours, not 48, and still there just before 24. |
| The folder's lock | No | Yes. A second node is still refused, after a wait. |
| The codec on each instruction set; the hostile scripts | No | Yes. The scripts also draw the new frames and fields, so each seed plays another script. |
| The lab's shaper, on several threads | No | Yes. The threads share one pipe each way and one limit on held bytes, and bytes are counted as before. |
| The lab's reader | No | The wait ends at the same point, but the reader is quicker. See below. |
| The lab's report, and the API's tests | Unchanged | |

**Superseded.** New mail can now fail for want of [proof of order](order.md), so the witness had to accept that. It knows two of the three proofs.
With the third patched out, which is another office's word, 3,000 seeds failed 172 such messages in place of 98, and the witness found no breach.
Only `lineage::on_a_new_machine_…` failed, so that test alone holds it. The witness also does not know of a message that is
[passed over as too large](memory-ceiling.md), so the test of that in `crowds.rs` does not consult it.

**The seeds.** 25 of the 300 seeds in `cargo test` changed their faults, and none of those that once found a bug. With the old faults put
back, `explore --seeds 0..6000` found no breach.

**The level disk.** The test of 0.1.0 allowed 2% over 3,000 messages. Its first replacement allowed 2% over 14,000, failed, and was
loosened in b0b40d8. The present limit is 19,251 bytes over 20,000 messages, which is 2.2% of the file, and 4,096 are used. With
the rows of `history_index` left behind on purpose, the file grew by 46,080 and the test failed.

**The reader** now lists the next page while it fetches the last, and hashes as bytes come. A wait still ends after the whole body, in the inbox's
order. But part of any gain over the lab of 0.1.0 may be the reader's and not the product's. The longest inbox that it reports can also be
lower, by the number of fetches under way.

**The outside check** cited [the promises](../docs/promises.md#what-remains) for a recipient that is restored to an abandoned copy, which that page did not
state. It does now.

### What the same reading found in the code

| bug | fixed in | test |
| --- | --- | --- |
| A stolen office with a grant and a heap of other shares kept a 5 MB message out for as long as it went on. | 78d4a34 | `stolen_sender::a_sender_with_a_grant_…` |
| A message keyed on a large grant during an outage failed as `superseded` once relays came back. | 5e21da9 | `crowds::messages_keyed_on_a_grant_…` |
| After a long stop, an office could put off a probe for longer than the stop. It was argued from the code, and not seen in a run. | 1dae1a2 | `lateness::tests::a_long_stop_…` |
| Later mail overtook a message that the recipient had passed over and its sender still offered. This one was already known. | b1552ed | `released_sender::nothing_overtakes_…` |

On b1552ed, `outside_check.py --seconds 150 --forks --threads 2 --released` with a debug build found no breach in seeds 5203 and 5204, with 18,293 and
17,287 messages. They admitted 12 and 25 messages out of order, 31 and 5 marks, and 6 and 0 failures for want of proof.

## Since 0.2.0

Protocol 2 and the new store changed nearly every test. The lines that were removed from tests after 8fc8050 were read apart from
the work that changed them.

### Loosened, and restored

| test | what had happened | now |
| --- | --- | --- |
| `epochs::a_sender_takes_no_receipt_for_a_later_…` | **It could not fail.** A pause of 30 s let the sender give up on its recipient, so the receipt in question was never sent. It passed with its rule patched out. | It has its old timing, and fails without the rule. |
| `epochs::mail_accepted_on_a_new_or_restored_disk_…` | The lab's check knows only the real policy, so 809eef6 dropped it whole, with its checks of order, repeats and marks. | It is held to every promise but the two that depend on the policy. So are three tests that never had it. |
| `stolen_sender::queues_with_uncollected_mail_…` | It collected all, and asked for any progress. | Collecting one message lets exactly one more in, as before. |
| `hostile::a_thief_who_lies_about_every_size_…` | The types no longer let it build impossible shapes, so those cases were dropped. | `manifest::tests::impossible_sizes_…` feeds them as bytes. |
| The outside check's `refusals` | It took 507 for any bad request, once disks could be filled. | Only while that office's disk is full. |
| `a_plain_restart_marks_nothing_…` | Deleted. `marks.rs` had no case of a sender that is cut off. | Back, in `marks.rs`. |

### Wrong, and replaced

| test | why it was wrong | now |
| --- | --- | --- |
| `epochs::a_replaced_disk_claims_its_epoch_…` | It asked a wiped disk for the state of mail from before the wipe. | It checks what was read, and also that the send was accepted within its second. |
| `the_coding_of_a_block_is_fixed` | The coding changed, before its release. | The new hash. |
| The planted bugs `IgnoreSealedEpoch` and `DeposedOwnerCarriesOn` | Drawn seeds caught them only by luck, which a change of timing ended. | Each has a scenario that passes without the bug and fails with it. |
| Three tests' choice of a port | They freed it before use, and once another connection took it. | It stays bound, or is on a loopback address of the test's own. |
| The hostile scripts' count of repairs | Only 4 of 200 scripts reached one, and a change of the draws left none. | The thief plays along at times, and 8% do. 10,000 scripts passed. |

### Changed, and left so

| change | verdict |
| --- | --- |
| `stock.rs`: a thin path, and seven messages in place of four | The product came to give stock only then. The set-up asserts that stock was sent. Two results that the tests do not assert are held by the checker, from the bytes: stock's age and its incarnation. |
| `regular_mail` | The same workload, moved into a function. |
| A restart at a new address, within 15 s of a power cut, may add 15 s in place of 350 ms | **Weaker, since the product is.** The quick wait let a twin serve beside a busy office: [twins](twins.md). The two other cases keep 350 ms, and the manual states all three. |
| An operator's ration of 40 updates in place of 20 | The product's limit rose for small operators. The count is still exact. |
| `relay_script` says `Hello` before it forwards | The protocol now asks for it. |
| The history's size, with ledgers that differ | Stricter: equal ledgers packed to almost nothing. |
| A settled message may take 1.25 bytes a slot, not 1 | **Weaker, since the product is**: [history](history.md#columns-in-place-of-the-range-coder). It uses 97% of the limit. |
| The hostile scripts' memory: 20 MiB, in place of 8 MiB and up to 320 more on request | The thief can no longer raise it. |
| `a_trickle_slows_a_sender_…`, `released_sender.rs` and two tests of messages that were too large | Their mechanisms are gone. The last two are replaced by tests that the message arrives. |
| A cut database may be reported as unreadable, not damaged | It is still refused, and left as it was. |
| `no_share_that_was_held_leaves_…` writes to many offices | Trains make too few frames for one. It still asserts that spacing began. |
| The outside check's marks | Stricter about clean stops. It admits a missing mark when both disks went back, as [the promises](../docs/promises.md#what-remains) do. |
| `explore`: the load is taken once pending sends are answered, and a slow link drains before faults count as over | Both had charged the product for bytes that the link could not carry. The bound on isolation is unchanged. |
| The checker trusts a manifest's stock below 15 columns, not 8 | Two batches of 7 bytes each cannot be found by their bytes. |
| The checker counts a message as under way once a later one of its channel is keyed | A little wider. A slow split can be overtaken, and the sender marks by position. Mail that was never keyed is judged as before. |
| Mailboxes: a replay is excused | Only for sealed mail whose recipient's folder was copied back by hand, which the promises state. That includes mail that its sender has lost, of which no disk holds a record. |
| Mailboxes: the lab's check of its taps | A message that no tap saw needs a decodable parcel of its own on each leg. With `--observe` above 1 that cannot be asked, and is not. |
| Mailboxes: marks, once the recipient has had another store | **Wider than it need be.** It excuses any later mail too. Limited to mail that left before its sender met a start after the rollback, the simulator's tests pass, and so do seeds 0 to 2,399 but one. Seed 1943 fails a cancelled message as `maybe_delivered`. It has since been [narrowed](wide-explorer.md#the-excuse-for-mailbox-marks). |

## The sweep's aim

`each_call_fails_in_one_way` named a call by its number among all of a life's calls. Since content is written and loaded on threads of their own, that number
drifts, and on a busy machine no case hit the sync of `bodies`. The test's own check of its coverage said so. A case now names the call's kind, its file and its
number among those. The faults, the cases' count and every assertion are as they were.

## The outside check's own changes in 0.3, read afterwards

The author of the outside check changed it after it failed, and nobody else read those changes at the time. The closing record speaks of three. The history has
four that fit, so all four were read.

| change | verdict |
| --- | --- |
| 44a3e3a: only an empty answer of `/v1/inbox/bodies` is the end | **As strict.** That route shares the reader's cursor, so a message that it skips is still missing from the next whole list. |
| af5ec04: a file may be saved twice after a `recv` that failed | **Stricter about restarts, and looser elsewhere.** Any exit code excused the repeat, with no fault at all, and nothing else judged that code. Now the `recv` must have failed during a fault of its office. |
| 276000c: a list from the start resets `cursors` even if it notes nothing | **As strict.** If that list was truly empty, a later repeat is a breach of `once` or `inbox_keeps`. |
| ba19ddc: the clients probe their connections | **As strict.** A server that lives and does not answer still acknowledges probes, so it still times out. |

One check was replaced since: a member's fault waited until all members *voted*. Some are now learners for good, so it waits until all serve and `failures_to_spare`
is what the office's size allows. That is sooner for a learner, and later while bodies lack copies.

## Mail that stays `delivered`

Five of 20 runs of the outside check never drained. Messages stayed `delivered` though their senders' outboxes were empty. There were two causes.

| cause | outcome |
| --- | --- |
| An outbox that was short of messages stopped following delivered ones. If the recipient then lost its disk, nobody was told. | Fixed. The check admitted it for a few commits, and no longer does. |
| A restored sender asks after mail whose fate its recipient has forgotten. | **The check is weaker, since the product is**, and the manual says so. It admits this only after that sender's rollback, once its outbox has been empty for 20 s. |

## In 0.4, read by a second reader

| change | verdict | now |
| --- | --- | --- |
| The explorer allows a sender memory for a message that was keyed with few relays | **Looser**, and the test was changed in place of the system. | Gone: such a message now waits for the missing links. |
| Mail that stays `delivered` | **Wider than the manual**: any rollback of the sender excused it. | The restored copy must have held the message, the pair must have used over 64 queues, and the outbox must have emptied since. |
| A member's fault waits for `failures_to_spare` | **Looser**: it took the product's count on trust. | It also counts the voters. |
| `superseded` in overload seeds | **Wider than its comment.** | Only once the hub has been wiped. |
| At most ten of the node's test networks at once | As strict. Only the sweep waits for one while it holds one, so it cannot deadlock. | A start that panics gives its place back. |
| `mailboxes.rs` waits for a restarted member to serve | As strict: the receipt is still demanded. | |
| The group's seeds wait 200 ms after healing | Stricter: a wrong batch that lands late must be mended too. | |
| `crowds.rs`: a crowded hub finishes within 12 s, in place of twice its own work | Stricter on time: the old limit came to 12.98 s. It no longer shows that the hub never idles, and is renamed. | |
| `upgrading.rs` expects no order between a bulletin and normal mail; `hosts.rs` has 30 s to set up | As strict. No such order is promised, and nothing is judged before time 0. | |
| `members.rs` waits for "1 more can fail" | As strict. The status was right to say otherwise while old mail had one copy. | |

Four of the outside check's own rules were wrong, and were replaced.

| rule | why it was wrong | now |
| --- | --- | --- |
| `attempts` counts only claims that were answered, or whose answer was lost | With two followers cut apart, a claim with a lease of 1 s took 3.2 s. Its lease lapsed and went to another worker before its answer left. The API's page says that this counts. | Such a claim may count, if a member was struck, it outlasted its lease, and another claim took the message meanwhile. |
| Every large file is saved | With `--tight`, the sender's spares give way. A recipient that is then wiped loses some pieces for good, and the rest stay in its inbox. | The file's id must read `lost_by_recipient`, its sender must have been short of room, and its recipient rolled back. The rest is then discarded, and must settle. |
| All settles within `--drain-s` | With `--tight`, the mail of two offices that are never on together can need more pairs of shifts than that holds. | For those two alone, each further 4 MiB that settles gives two more pairs of shifts. |
| The upgrade starts from 0.2.0 | That is no longer the release. | It starts from 0.3, with members too. The excuses for missing times and for `superseded` went with 0.2.0. |

Two of the explorer's bounds for overloads asked the impossible.

| bound | why it was wrong | now |
| --- | --- | --- |
| A backlog drains in 1.5 times what its links need | In seed 9107438, 15 senders each need 126 s for 8 MiB, so 57 MB must be half received at once, on a disk of 53 MB. | Unchanged where the backlog fits the hub's space. Otherwise the bound of list scheduling, which a message that waits beside free space still breaks. |
| Only what a fault found under way may be sent twice | In seed 9190495, shares went to a hub that had been wiped 40 ms earlier. | So may what is keyed within one round trip of the fault's end. |

The shrunken `quota_for_receipts` was drawn from 6 to 16 KiB, which can be less than one receipt (8,636 bytes in seed 5006555), so that none could ever pass. Production's least is 1 MiB.
It is now drawn from 12 to 40 KiB.

`erased` failed when the share log came, and rightly: logged shares outlived their message unless a new offer followed, which is fixed. The manual keeps those of a
rolled-back sender for a day, so `arriving-*` files are admitted if such a sender has since written only through the mailbox. That is **a little wide**: a file does not show whose it is, so
one such sender excuses all of that office's. The record that failed still fails.

`order` failed seed 9303. A message arrived in spite of its cancel, and its recipient was wiped before anyone listed it. Later mail was shown. Then both offices went back, the sender to a copy that
held it as `delivered`, and it was shown after that mail. [The promises](../docs/promises.md#what-remains) admit that when both disks go back. The check took a cancelled message for one that is never sent again, which
no longer holds once it has arrived. It now admits a copy from after that arrival. A second reader finds it **wider**, and sound: it still needs both disks to have gone back, and neither office can then know the order.
The promises spoke only of a message that is shown again, and now cover its first showing too.

`doctor.rs` asked for a diagnosis within milliseconds of a start, and once got `roster_stuck`, which was true at that moment. It now waits for the same exact diagnosis.

## After 0.4.0

A second reader (a model) read these. It wrote none of them, but for the tightenings and where a row says so.

### Those of 0.4 that had no reader

| check | verdict | now |
| --- | --- | --- |
| `doctor.rs` waits for three diagnoses | **Looser** in two, as an independent tester (a model) saw. Those offices are stopped, so only their relays can be early, and a wrong diagnosis that passes would go unseen. | The test waits for the relays to listen, and asks once. |
| The revocation guard lets an error or a 202 through (8f2c1ff) | Sound, by two readings. Neither answer holds mail, and the token is checked once more before it leaves. | |
| A backlog that does not fit the hub's space drains by the bound of list scheduling | Sound. It is zero for a backlog that fits. | |
| What is keyed within a round trip of a fault's end may be sent twice | Sound. It counts only those messages, and only for that recipient. | |
| The shrunken `quota_for_receipts` and `parcel_life` were raised | The first is sound. The second **hid a real bug**: parcels that expire between two shifts never arrive. | `held_mail_expires_first` shows it. |
| `attempts` may count a claim that nobody saw | **Weaker, since the product is.** It needs a lost answer, or a member's fault and another claim. | `unanswered_claim_counts` shows it. |
| One rolled-back sender excuses all `arriving-*` files of an office | **Wide**, as was said. A file does not show whose it is. | `share_log_outlives_mailbox_delivery` has no such excuse, and found a bug that it could hide. |
| With `--tight`, any `lost_by_recipient` after a rollback | **Wide**: such a run cannot see a sender that has its copy and fails to resend. Runs without `--tight` can. | |
| With `--tight`, offices on shifts get longer to drain | Sound. Each extension needs 4 MiB more to have settled, so mail that stops still fails. | |
| With `--jammers`, any `junk_flood` | **Wide.** That warning is meant for a flood that no set of jammers accounts for. | `restart_warns_of_flood` found a false one with no jammer at all, which is fixed. |
| The placement simulator takes no disk while a loss is unnoticed | **Weaker, since the product is.** | Its excuse for shrinking is gone. `k2_unread_damage_is_counted` shows the rest. |
| The group's simulator judges each incarnation alone where most disks were damaged | Sound. No majority then remembers the earlier one. | |
| Long waits with members were put down to small machines | Not shown, since the binary changed too. No bound was raised. | |

The other excuses of the outside check were read again, and are what [its page](../docs/internals/outside-check.md) says. Each admits a bug that the README lists with a test of its own.

### Those that changed with the fixes

| change | verdict |
| --- | --- |
| `.ci/run` goes on after a failed step, and packages beside the rest | As strict: any failure still fails the run. |
| The placement simulator applies batches, sees members as late as the node does, and shrinks after an unnoticed loss | Stricter. |
| The group's simulator tears a whole block at a power cut, and its operator no longer breaks ties | Stricter. |
| `guards/tests.rs` waits 10 s before it asks who is accused | As strict where somebody must be, and stricter where nobody may be. |
| A cursor keeps all its losses | Stricter. The old test demanded the bug. |
| The roster's tests change a card's `links` in place of its site, and bring a key back by name | As strict. A new test holds that a card's site counts for nothing. |
| `differing.rs` flips a bit in both indexes of keys | As strict. One flip no longer makes members differ, which `damage.rs` shows. |
| `ageing.rs` counts a record for a bulletin's cancel, and a draft's 30 days from when its token was missed | As strict. Both counts are exact. |
| `upgrade.rs` does not compare a stream of format 4 with its name | As strict for the older formats. Format 4 numbers streams under a key. |
| `a_cut_database_or_log_is_refused` cuts ahead of the log's padding | **Looser**: a cut within the padding was no longer tried. It now must be refused or lose nothing. |
| `k3_old_founder_serves_alone` fails at the founder's first `accepted`, and no longer waits for the loss | Stricter. |
| The outside check let a late release end a later lease | Needless since that bug's fix. A release now excuses only the claim whose `attempts` it gave. |
| At most five of the node's test networks at once | As strict. |
| `history.rs` expects one row of `expiries` to stay | As strict. It checks that row's hour. |
| Three tests of the outbox, and `--tight`, set `spares_give_way` | As strict for that setting. A new test holds the default. |
| The sweep of disk faults gives each case its own relays | As strict. Relays now remember starts, and would take a later case for a rollback. |
| `reused_office_id` and two of the roster's tests go on after a reissue is refused | As strict. The refusal is the fix, and the same outcome is demanded after it. |
| Thirty scripts were replaced by smaller tests | Each was run once more on the fixed program. All passed, but for one whose command is now refused, and one that `both_disks_go_back` replaces. |
| A new token of an old name must get the same id under a key | The opposite of before, and that is the fix. Another name must still get another id. |
| Bulletins are expected as `normal`, and two scripts name `bulk` | As strict, with the same workload. |
| `succeeded_members_cannot_start` waits 60 s for the inbox, where it waited 25 | Stricter on the whole. It no longer passes on a refusal, and also demands a backup and a 403. |
| `bad_history_page_stops_page` asks that `doctor` reports the page and that a restart cures it | **Weaker than its tester's**, which asked for no failed list. Lists still fail until that restart. |
| The simulator's checker allows a mark once both offices have had another store and the sender has restarted | **Wider than the fix**, which marks only mail from before the sender's present epoch. It can hide a needless mark, and never a missing one. |
| Two scripts of bulletins collect the backlog that holds one office out | Needed, since delivered mail now keeps its channel. One had failed in its set-up, and the other **could no longer fail**. Both show their bugs on 0.4. Their changer's own reading. |
| `refused_send_stays` runs without relays | Each of its fifty starts waited for links, past the ten minutes. It shows its bug on the program from before the fix. Its changer's own reading. |
| The explorer lets cancelled sealed mail for a revoked office stay `overdue` | **Wider**, and sound: it must say why, and a test of its own holds that it ends at its deadline. |
| `k3_old_founder_serves_alone` demands a refusal at two starts, and that the advice works | Stricter. `k3_old_founder_serves_offline` shows what is left. |
| `full_members_wedge` waits 60 s for each arrival, where its tester's waited so long for all | Looser on time alone. Mail that stops still fails it. |
| `thiefs_office_unmarked` follows the advice of a refused reissue | It had failed in its set-up, since an unchecked reissue now drops nothing. It shows its bug on 0.4. Its changer's own reading. |

### Those that had no reader, or stayed wide

Another reader (a model) wrote none of these changes. What the last column has is its own.

| change or excuse | verdict | now |
| --- | --- | --- |
| The simulator allows a mark once both offices have had another store | **Wide**: any later restart of the sender excused it. | The mail must be from before the start that took the sender's epoch. |
| The simulator allows a replay to a folder that was ever copied back | **Wide.** | The mail must have been sealed before that. |
| Both checkers allow a missing mark whenever both disks went back | **Wider than the manual**, which asks for a rollback that went unnoticed. It **hid two bugs**: [this page](bugs/lead-superseded-mail-was-collected.md) has both. | Both bugs are fixed. One of the two offices must have been copied back by hand, and in the outside check over a third of the relays struck. |
| The outside check allows a replay after any copy by hand | **Wide**, since relays now tell an office of its rollback. | Over a third of the relays must have been struck meanwhile. |
| With `--tight`, any `lost_by_recipient` after a rollback | **Wide.** | Only office 4, which is rolled back anyway, drops its spares. The others have the default and no excuse. |
| With `--jammers`, any `junk_flood` | **Wide.** | Gone. |
| `arriving-*` files after a sender's rollback | **Wide.** The manual keeps them for a day, so some excuse must stay. | That sender must have had mail under way to that office. A file still does not show whose it is. |
| The explorer lets cancelled sealed mail for a revoked office stay `overdue` | Sound. It needs a revoked recipient, a sealed copy, a cancel and the reason. Past its deadline a test of its own takes over. | |
| The sweep of disk faults gives each case its own relays | As strict. But its planted bug still shared them, and that control passed on any other panic. | Each life has its own relays, and the control must not panic at all. |
| `bad_history_page_stops_page` | **Weaker than its tester's.** | `bad_history_page_fails_lists` asks what the tester did. |
| `old_nodes_miss_revocation` is marked "at times" | Sound for an open bug: other words or a failed set-up still fail it. It showed in 6 runs of 6, and in 9 of 10 before. | |
| `bulletin_repeat_doubles`, `thiefs_office_unmarked`, `twin_repeats_collected_mail` | As strict. Each was run again on 0.4, and shows its bug. | |
| `cancelled_bulletin_goes_on` | As strict, and shows its bug on 0.4. But it passed if the cancel was refused. | The cancel must give 200. |
| `refused_send_stays` runs without relays | As strict. But it passed if no send was ever refused. | One must be. |
| The edits to `docs/promises.md` | No promise is weaker than in 0.4. Five rows are stricter. Three new lines under "What remains" name bugs that 0.4 had too, and each is in the README. Mail for a revoked recipient failed without its word before, and the page now says so. | |

### Those that changed with the later fixes

The same reader read each as it landed.

| change | verdict | now |
| --- | --- | --- |
| The simulator allows a mark after a sender's crash, if the recipient has ever had another store | **Wider than the fix**, which needs a store that the sender had not met. | The mail must have been accepted before the sender met the present store. |
| `history.rs` compares a snapshot's tables, since a restore makes the indexes again | **Looser**: a restored history was no longer compared. | It is, but for the indexes. |
| `late_clock_stops_mail` is deleted | Sound. It needs a lone member to accept mail offline, which is now refused. The same script with three members stays. | |
| `month_turn_unheard` is replaced by two scenarios | As strict. It was marked "at times", so its bug could not fail it. | |
| `k3_old_founder_serves_offline` must pass, and exit once the relays are back | Stricter. | |
| The group's simulator lets an era have several incarnations, and runs the scenario of an old disk on 10 seeds | Follows the fix. The scenario is stricter. | |
| `recv` is given `--again` in `once.rs` and the outside check | As strict. `once.rs` first demands the refusal, and the outside check still allows a second copy only after a fault. | |
| The hostile tests' thief signs its mail | As strict. Unsigned mail would be refused before it reached what they test. | |
| `a_machine_that_is_resumed_twice_uses_no_key_twice` uses the default | Sound. It also shows that it can see the fault with `key_ahead`. | |
| The promises let mail fail whose recipient is silent 90 days after its deadline | **Weaker**, by a later reader: only the recipient's word failed it before. It fails with `maybe_delivered`, where it had no end. | |
| `restart_warns_of_flood` watches for 30 s | As strict: the warning now comes 10 s later. Its changer's own reading. | |
| Three scenarios hide relays from the offices, where they killed half of all or more | Another workload, **since the product now waits** without a quorum. They still test narrow plans. The README's limits give that cost. | |
| `regional_cut_has_two_quorums` cuts off a third, where it cut half | Sound. The old script was run on the fix, and neither side publishes. | |
| `removal_makes_second_quorum` asks for the refusal | Sound, since `rebuilt_side_has_second_quorum` keeps the old demand, and is marked. | |
| The planted breach of a merger is known by "whose cap is 32" | As strict. The count of shares depended on the plan. | |
| Three tests of the roster: a fork by a card, a checked reissue, cuts anywhere | The first is as strict, and the others stricter. | |
| A whole file that one tab leaves out stays for the other | The opposite of before, and that is the fix. A part of one must still go at once. | |
| Four scripts of full senders have another program fill the disk, and `full_sender_wedges` sets `spares_give_way` | As strict. Each was run on the program from before its fix, and shows its bug: `direct_key_blocks_parcel` in 3 runs of 10. | |
| The outside check excused lost mail after a sender's disk was full | Needless since that fix. | Gone. |
| `bad_sector.c` also fails reads of `commits` when the whole disk is away | Sound. A disk that is away fails every file. | |
| `audit_of_all_dates_passes` accepts exit 0 with "INCOMPLETE" | **Weaker than its tester's**, though that one proposed a change of words too. A program that reads only the exit code is not told. | |
| `thief_revokes_every_office` follows the new steps | Stricter: mail must move at the end. | |
| A release names its claim by an id | As strict, with two more cases. | |
| `new_mail_superseded`, `deadline_ignores_time_off` and a test of `office_faults.rs` admit or demand a refusal | Sound: that is the fix. What is accepted must still arrive, or not be late, and refused mail must be accepted later. Marked scripts keep what is left. | |
| Three tests of deadlines get a long one, or 16 relays | As strict. Those relays allow no plan. | |
| The promises said that only a recipient's unnoticed rollback can cost a mark | **Untrue.** | They say either's, and `relays_forget_a_senders_rollback` shows it. |
| A million queued messages are tested with 120 relays, where it was 48 | The same bound on memory. With 48, the room for their keys needs 20 GB of free disk, and the test got 507 on a disk with less. Its changer's own reading. | |
| `once.rs` gives a later draft the inode of a deleted file | Stricter. That happened by chance, failed the test at times, and was the product's bug. | |
| The hostile tests' offices have the default, which no longer sends key ahead | **Looser**: they no longer send stock beside a jammer. The simulator's offices still do, and forged stock is still injected. | `World::new` now sets `key_ahead`. |
| `damaged_dispatch_keeps_letter` counts 30 days from when the damage is seen, and no longer erases on request | **Weaker than its tester's**: such a letter cannot be erased by hand. Allowing that erased letters that were still going. It now also must stay listed. | |
| `published_during_rotation` holds one office's link for a second | As strict. Offices now hear at once, so the script must make one late. | |
| `an_offices_own_key_and_a_mailbox_forge_no_parcel_to_it` is renamed | Its claim was too wide once unsigned parcels of 0.4 were taken. A marked test shows that. | |
| Two tests of `large_files.rs` stop a file halfway with `spares_give_way` | They failed in their set-up, since a file that cannot fit is now refused at its first piece. Their assertions are as they were. Its changer's own reading. | |
| `mend_needs_twice_the_disk` fills the disk with its inbox | It failed in its set-up, since queued mail now has room set aside for its keys. It demands a disk that is over half full. It was not run on the program from before its fix. Its changer's own reading. | |

`keyed_file_never_whole.py` needs a `send` that stops part way, and a file that cannot fit is now refused at its first piece. Its first try now has
`spares_give_way`, as in `tests/large_files.rs`. The repeat and the verdict are as they were.

The page's test of a letter that the outbox has no room for got the same setting, for the same reason. And the browser tests' wait for a saved file
failed if Firefox renamed it between the listing and the read: it now looks again.

Two further readers (models) then read 89 changed checks against 0.4.0, those three included. They judged ten looser. Two are strict again: the hostile
tests' key ahead, and the kind of error for a cut log in `damage.rs`. A later reader (a model) read those two edits, and both are as strict as in 0.4.

### The checks that had stayed looser

That reader made the changes in the last column, and nobody else has read them.

| check | what passed | now |
| --- | --- | --- |
| The simulator's `marks.rs` | A needless mark after an unnoticed copy of the sender and any later restart. | That excuse holds only while the sender awaits an epoch. Seeds 0 to 599 pass. |
| `explore.rs` | Cancelled sealed mail for a revoked office that stays unsettled past its deadline. | It is excused only before its deadline. |
| `office.check.js` | Any fault in how the page takes the default's refusal of a large letter at its first piece. | A second test has the default. The letter must read "Not all sent", no piece may go, and it must later arrive once and whole. |
| The simulator's `relays.rs` and `crowds.rs` | An office that stops with half of the relays gone. | It still stops: that is the quorum's cost. `mail_moves_while_half_of_the_relays_are_gone` makes 0.4's demand, and is expected to fail. |
| The roster's `refusals.rs` | A fork with a revocation that never heals. | `a_new_key_heals_a_fork_and_keeps_the_revocations_of_both_sides` |
| The store's `history.rs` | A wrongly rebuilt index that changes no listing. | Both copies of the index must equal the original's, and both of `runs` what the blocks give. |
| `audit_of_all_dates_passes` | Exit 0 with "INCOMPLETE". | It makes its tester's demand again, and the program has since been made to meet it. |
| `damaged_dispatch_keeps_letter` | An erase that gives 204 and does nothing. | It must erase, or be refused. **Still weaker than its tester's**, which allowed no refusal. |
| The outside check's `arriving-*` | Another sender's file, at an office that one rolled-back sender had mail under way to. | **Unchanged.** Whose a file is, is under the office's key, and the check reads only what an outsider can. |
| `docs/promises.md` | Mail fails after 90 days of silence, or when its recipient is revoked. | **Unchanged.** It is the product's behaviour, and no check's. |

### Those that changed with the last fixes

The same reader read each as it landed, and wrote none of them but the first.

| change | verdict |
| --- | --- |
| Tests take [reserved ports](bugs/ci-1-port-in-use.md), and two run in a namespace | Set-up alone. No assertion changed. |
| `replay_takes_a_refused_send` loses `--three` | As strict. CI never gave that option, and `all_have_the_bad_page` and `two_refuse_and_the_third_accepts` now have three members. |
| `rebuilt_side_has_second_quorum` vacates slots, where it removed operators | Sound. The verdict is as it was, and `removal_passes_unasked` demands that the old trigger is refused. |
| `fleet.rs` spends tomorrow's month too | This reader's own. The month could turn between its set-up and its verdict. |
| The simulator's checker no longer counts a key as revoked once it is in force again | Sound. Only `bring_back` does that, which the explorer does not draw. |
| Thieves and jammers sign their control frames and receipts | As strict. Unsigned ones would be refused before they reached what is tested. |
| `an_offices_own_key_forges_no_receipt_to_it` and both `relays_forget_*` scripts lose their marks | Stricter. The first also shows that a true receipt is taken. |
| `k3_relays_forget_old_founder` deletes the relays' `starts` | Needed: a restart no longer makes them forget, so it could not have failed. |
| A cancel for an absent office reads `overdue` and exits 5, in four tests of the API and two of the command | The opposite of before, and that is the fix. `failed` must still follow, once the recipient is there or the deadline has passed. |
| The explorer lets withheld mail for a revoked office wait | **Wider**, and sound: it must say why, and only until its deadline. |
| The simulator excuses "failed, and then delivered" only if the recipient may also have forgotten | Stricter, but for one case: mail that had come back once was excused for good, even after it had failed again. That needs another rollback now. |
| `failed_mail_arrives_after_rollback` has three messages, and no mark | Stricter. Two of them must read `failed` before the rollback. |
| `keys_outgrow_their_room` needs fewer messages to be accepted, and has no mark | Sound: fewer fit now. It was run again on the program from before its fix, and shows its bug. |
| `minority_outage_stops_all` has 84 relays, where it had 60 | Sound for what is still open, but **nothing ran the tester's case**. `minority_outage_stops_small_network` did. That fix was then undone, and the first has 60 relays again. |
| `as_in_forgets_seized_successor` lets its last send be refused | Sound: that is the fix. It still shows its bug on the program from before. |
| `rotation.rs` demands that an enrolment on a stale reissue is refused, and brings a key back from the latest good roster | Follows the fixes. The old assertions stay, and a new test has the older roster. |
| The node's tests share their open files by need, where five networks ran at once | This reader's own, and set-up alone. [Its page](bugs/ci-2-too-many-open-files.md) has the cause. |
| `ageing.rs` counts three records for a bulletin | As strict. Both counts are exact. |
| Four scripts' sends skip the early look at their key | Needed: that look met the bad page first, and the log never did. `all_have_the_bad_page` now demands the member's warning, where it demanded a refusal. Each still proves that the page was reached. |
| `bad_history_page_fails_lists` has one start and no mark | Stricter. |
| `bad_history_page_stops_page` and a test of `damage.rs` damage the page while the store is open | Needed, since a start now mends it. The demands are as they were. |
| `an_offices_own_key_and_its_mailbox_forge_no_mail_to_it` is split | Stricter. The 30 days after an upgrade stay marked. |
| `rotation.rs`: no role comes back with a key | The opposite of before, and that is the fix. The key must still come back. |

More came after that reading.

| change | second reader |
| --- | --- |
| The outside check accepts one complaint of `audit check`: that a restored or replaced office has lost ledgers. That used to pass with no complaint. A breach, or a damaged or unsigned export, fails as before | two: as strict as before by one; the other would excuse only offices that a fault touched |
| `a_member_finds_a_damaged_block_of_its_history...` waits for its mail before it collects it. Collecting gives 204 also for mail that has yet to arrive, so it could collect too early and then wait for good | one who did not write it: as strict |
| `stopped_file_keeps_the_outbox` no longer has an interrupted `send` | **Looser** there, and `cut_off_file_keeps_the_outbox` marks that as open. Stricter on a whole file's spares |
| `files_together_wedge_recipient` and `resent_files_wedge_recipient` are marked "at times" | **Looser**: one run in 30 stalled, for a cause that was only guessed, and a regression cannot now fail them |

### Before the release of 0.5.0

One more reader (a model) read each of these as it landed, and wrote only those that say so.

| change | verdict |
| --- | --- |
| The outside check excuses lost ledgers only at an office that it wiped, rolled back or restored | This reader's own. Stricter: a fault of one member excuses nothing. |
| The hostile scripts draw every field of frames, manifests and sealed headers, and messages with a waiver or no signature | This reader's own. No assertion changed, and each seed plays another script. Of 6,000 scripts one failed: a relay gave a revoked office the frames that it had held back. That is fixed. 3,000 scripts of parcels passed. |
| Random receipts name the victim's mail at times | This reader's own. The 60 seeds had settled mail by luck, which the new draws ended. They now settle about seven messages. |
| `rebuilt_side_has_second_quorum` hands its vacancies to a stopped office | Sound. The verdict is as it was, and `vacancy_passes_unasked` demands that the old trigger is refused. |
| `one_more_relay_in_an_uneven_fleet_makes_no_second_quorum` loses its mark | Stricter, on the same fleet. A marked test with jammers has what is left. |
| `k3_growth_never_published` starts the relays if the new members wait for them | Sound: that is the fix. Members that do not wait get the old trigger. |
| `two_damaged_rows_and_an_old_disk` no longer needs the refusal | Sound: the two now wait. What they accept must arrive, and so must a later send. It has lost its mark. |
| `spares_after_restart` waits until the stopped member has no vote | Set-up alone. It has lost its mark. |
| `claim_repeat_takes_other_mail` ends its stall after the first repeat has timed out | This reader's own, and set-up alone. A slow machine could end the stall first. |
| `ageing.rs` leaves a bulletin's claim out of its first count | As strict. Any sweep may erase that record, and the last count is exact and includes it. |
| `old_id_cancel_erases_whole_file` also cancels by the API | Needed, since the command now refuses. The verdict is as it was. |
| `bad_history_page_stops_page` always demands `disk_error`, and `refused_write_gives_no_reason` that the mail then arrives once and in order | Stricter |
| `history_page_goes_bad_while_running` has a letter, and one more list | Stricter, and it has lost its mark. |
| `spares_after_restart`'s control does not wait for `can_send` | Set-up alone. A full outbox keeps that false. |
| `changed_file_keeps_spares` waits until every piece that was handed over has arrived | **Narrower**: it leaves out pieces in flight, which can still keep their spares. The README says so. |
| `cut_off_repeat_escapes_cancel` tries a later Ctrl-C if the first came before the request, and `wait_calls_delivered_file_removed` waits for its reader | This reader's own, and set-up alone. Both could fail on a busy machine. |

### A last reading

A reader (a model) compared every test and check of 0.4.0 with 1d02e789, and read the scripts' changes since 6eaedfd3. It wrote none of them, and ran nothing. No test file of 0.4.0 was deleted, and the seven tests whose names are gone were renamed.

| file | commit | change | verdict |
| --- | --- | --- | --- |
| `tests/send_recv.rs` | 59f90274 | The first `cancel` may exit with any code. Only a repeat after `failed` must exit 0. | **Looser.** Demand 0 with "failed (cancelled)", or 5. |
| `tests/large_files.rs` | 59f90274 | After the cancel it compares each piece's `reason`, where it compared its `state`. | **Looser**: any state passes. Demand `overdue` with `cancelled`. |
| The store's `damage.rs` | 0b433a5f | The database is cut by 4,097 bytes, where it was 4,096. Only the log has padding. | **Looser** by one case: the loss of exactly its last block. Keep `len - 4096` for the database. |
| `damaged_dispatch_keeps_letter` | 9dee32ec | An erase must work, or be refused. | Stricter than before, and **still looser**: a 500 counts as a refusal. Demand the exact status, and that the letter is then still listed. |
| `files_together_wedge_recipient`, `resent_files_wedge_recipient` | 2ad42370 | Marked "at times". | **Looser**, as was said: their fixes have no test that can fail. Take the marks away, and trace a stall if one comes. |
| The roster's `rotation.rs`, `a_signer_that_never_knew...` | 1d02e789 | The reissue that follows the missed one is plain, where it was `--as-in`. | Follows the fix, but **narrower**: nothing shows that a node which is behind takes a second `--as-in`. Loop over `[Some(&good), Some(&good), None]`. |
| The same, `an_earlier_roster_forgets_no_successor...` | 1d02e789 | A key that was brought back is void again unless it is named again. | The opposite of before, and that is the fix. Stricter: each step is checked. |
| The simulator's `marks.rs` and `starts.rs` | 9dee32ec | The excuse needs a sender that awaits an epoch, or has taken one. | Stricter. |
| `explore.rs`, `sealed.rs` | 570f819c | Cancelled sealed mail is excused only before its deadline. | Stricter. |
| The simulator's `delivery.rs` | 6eaedfd3 | "Failed, and then delivered" needs a rollback since the last report. | Stricter, also than 0.4, where the sender's rollback alone excused it. |
| `office.check.js` | 9dee32ec | A second test has the default. | As strict, with both. |
| The simulator's `relays.rs` | 9dee32ec | `mail_moves_while_half_of_the_relays_are_gone` | It makes 0.4's demand, and only a missing quorum gives its expected words. The product is weaker, and the check is not. |
| The roster's `refusals.rs` | 9dee32ec | A fork with a revocation heals. | As strict in the refusal, and stricter in keeping both revocations. It now takes a new key, and another test holds that the same key is refused. |
| The store's `history.rs` | 9dee32ec | Indexes are compared again, and `runs` with the blocks. | As strict. |
| `audit_of_all_dates_passes` | 9dee32ec, 7e8361ff | Exit 0 fails, and the mark is gone. | As strict as before its loosening. |
| The outside check's `processes.py` | a8a630d8, b47397c2 | Lost ledgers are excused only at an office that was rolled back. | Sound. A breach or any other error fails, as in 0.4. |
| The simulator's `mailboxes.rs`, `an_epoch_that_is_claimed_on_a_peers_word...` | 818a9107 | A filter drops the relays' word of the rollback. | Another workload, **since the product changed**: that word voids held mail. The assertions are as they were, and `relays_tell_a_recipient_of_its_rollback...` has the other case. |
| The simulator's `outcome.rs` and `play.rs` | 59f90274 | `Withheld` is judged as `Overdue` is. | As strict. Its cause is checked when it begins. |
| The hostile `draw.rs`, `office_script.rs`, `stolen_parcels.rs` | 352aba51, d94c5df7, c62c5f96 | More fields are drawn, a quarter of the thief's messages are unsigned, and odd seeds have network time. | As strict in what they assert. Each seed plays another script. |
| The placement simulator's `process.rs` | cce2b4fc | A failed report no longer restarts the scrub. | As strict: the node changed in the same way. |
| The group's simulator, `replica.rs` | 846d4a60 | A replica can hide its damage. | As strict. It is off but in one new scenario. |
| The roster's `keys.rs` | 4d8f6257, ed9dcad6 | A thief's entry is undone only by a checked reissue, and new ids begin at the new key's range. | Follows the fixes. The unchecked one must be refused, and the old outcome is still demanded. |
| The roster's `convergence.rs`, `files.rs` | faaa684c | A plain reissue, where it named the present roster. The released card's site is read from the card. | As strict. |
| `tests/administration.rs`, `tests/deployment.rs` | faaa684c | A key comes back only by name. A repeat says `changed: false`. | Stricter. |
| The API's `keeping.rs`, `revoking.rs` | 408b00d5, 4459be6a, 121c6a1c | The recipient is renamed meanwhile. A revoked token must get 401, and keep its proof. | Stricter. |
| `older_peer.rs`, `truth.test.js` | a9b11019, a2b02844 | Other words. | As strict. |
| `tests/browser/network.js` | 6825de51 | A restart waits until the process has gone. | Set-up alone. |
| `.ci/run`, `packaging/check` | b4576851, bae10b92 | `mypy` leaves out the new `tests/bugs`. The packaging builds afresh. | As strict for every older file. The second is stricter. |
| `rebuilt_side_has_second_quorum` | 42eeff20 | HQ is stopped while it is given the vacancies. | Sound. It is still marked, and `vacancy_passes_unasked` has the running office. |
| `two_damaged_rows_and_an_old_disk` | cab20ad1 | The two need not refuse or go on. | Sound: that is the fix. Whatever they accept must arrive, and a later send must too. |
| `k3_growth_never_published` | 028ac736 | The relays come back if the new members wait. | Sound: that is the fix. On the old program they stay down, as before. |
| `spares_after_restart` | 7b4eea92 | It waits until the stopped member has lost its vote. | Set-up alone. Nothing says that it was run again on the program from before its fix. |
| `removal_passes_unasked` | 0d1ce0a1 | A signer must refuse the removal of two operators. | Stricter. |
| `files_together_wedge_recipient`, `piped_then_saved_unasked` | 916e6a67, 6a2f8715 | The reader starts after the restart. The script waits for the pause. | Set-up alone. |

The first six were then made strict as those verdicts ask: four by the reader of the section before, and the others by their fixers. The erase in
`damaged_dispatch_keeps_letter` may be refused only with 500, and the letter must stay listed. That is **still weaker than its tester's**, which allowed no refusal.

### After that reading

| change | verdict of the earlier reader |
| --- | --- |
| Four scripts of rollbacks audit the day on which they began | This reader's own. A run across midnight could have failed. |
| `whole_file_reads_failed` holds its first try at a mailbox, where its tester's stalled for 6 s | Sound, with the same demand. Its fixer saw it fail before the fix, and the tester's pass after. |
| `damaged_row_waits_for_empty_member` has a trigger, where its tester's flipped a bit in a key | Needed: a damaged key no longer reaches the log, which `one_bad_key_row_stops_three` demands. It now also proves that the damage was met. |
| `own_bad_key_refuses_repeat` repeats at the next member after a 503 | Sound: the guide says to. A 500 or another id fails, as in its tester's. |
| `newer_command_older_office`'s control upgrades both offices | Set-up alone. Offices of two versions exchange no mail. |
