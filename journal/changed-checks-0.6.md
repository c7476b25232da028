# Are the changed checks as strict as before?

## The problem

A fix can pass because its test was eased. The rescues, the anchor, the parity, zones and the later marks changed many tests. An independent tester (a model), who wrote none of them, read the difference of every test,
checker and rig from commit 044dab49 to this page's. Where a script's set-up had changed, the tester also ran most of the old scripts against the new program.

## Looser, and now tightened

| check | what it had lost | now |
| --- | --- | --- |
| `messages_stranded_by_the_loss…`, deleted | It was the only test that mail reads `stalled`, and that its office warns. | `mail_that_no_plan_brings_reads_stalled…`. That took 24 s, and the mail reads `sending` again for 12 s after each rescue. |
| `the_side_of_a_split…`, `the_smaller_side_of_a_cut…` | They send the anchor to the far side. That alone keeps a change unpublished, so "publishes nothing" no longer tested the count of votes. | `the_smaller_side_of_a_split_publishes_nothing_though_it_has_the_anchor` plays the same four splits. |
| `rebuilt_side_has_second_quorum` | Any failure of `revoke` passed. | It must exit 0 or 5, and the office must hold the revocation. |
| The control of `removal_makes_second_quorum` | It stopped the relays and attested, which the old one did not need. | It is the old one again. That passed 6 runs of 6, five of them with the mail sent 90 s later. |
| `a_cancelled_message_that_a_restore_revives…` | It failed, and a kill and 200 ms were put before its restore. The reason holds, since either end of the cancel is right with a share in flight. But that run was then not played. | `a_cancel_stands_or_is_undone_at_both_ends…` has the old timing, and both offices must agree. |
| Three of the roster's four properties of convergence | They drew only revocations with stamps, which no released roster has. | Each seed runs both ways. |

## Still looser

| check | what now passes | why it was left |
| --- | --- | --- |
| `slow_clock_after_days_off` | It restarts the recipient first. The old script still showed a date that was early, in 3 runs of 5. | That is [a bug that can be fixed](fault-model.md#what-the-later-fixes-left). |
| The simulator's rule for marks | A needless mark where the sender is in doubt and the recipient has only crashed, or where the sender took its epoch in a later start. Two other excuses went. | The product now [marks those](unwitnessed.md). |
| Both checkers' rule of one sharing | A rescue is a second key. The lab allows 24 for a message, even in a run with no fault. The simulator allows one after all faults have ended, since a seed failed with none. It takes a patch's claimed exposure to be `z`. | Rescues are the design, and each keeps its cap. Only scripted tests assert that none is needless. |
| `retries_across_restarts_and_a_restore…` | Three rescues for each message. | Its filter starves every sharing. |
| The explorer's end, and `removal_makes_second_quorum` | The delegate attests a lost quorum. The old script fails, since `--removed-are-stopped` alone moves no mail. | That is [the price](anchor.md#the-price) of having no second quorum. |
| The simulator's `bring_up` | It waits until the anchor is on duty. So no fault falls in a founding, and the roll call does not count its pings. | An outage before then stops mail by design. |
| The outside check's audit | An office that was never rolled back gets `--allow-unwitnessed`, so an export that fails for no reason would not be seen. | The check does not know which starts the relays bore out. |
| The outside check's search for erased bytes | It skips `parity`, as it does `store.db`. The search for plain text still reads it. | It holds only sums of that file's pages, and a test shows that old sums go. |
| `whoever_holds_the_roots_file…` | The holder has every key but the exporting office's. | With that key [the case remains](fault-model.md#what-the-later-fixes-left). |
| `minority_outage_stops_all`, `half_of_one_of_two_stops_all`, `mail_moves_while_half…` | They have an anchor. | With none, mail waits by design. |

## As strict, or stricter

| check | change |
| --- | --- |
| 14 scripts that first delete `parity` | Their verdicts are the same. With `parity` in place, ten of the old ones show no bug. The other four demand a sign of damage that is now mended. Of those, `mend_forgets_keys` then exports every ledger. |
| `capped_proxy_strands_mail`, `hung_up_claim_holds_mail`, `repeated_upload_needs_room`, `mail_under_way_outlasts…`, `a_channel_gets_its_usual_number…` | Each demands more. |
| `restored_sender_reads_rejected_as_collected` | It waits for an empty outbox, and has two more verdicts. |
| `a_rollback_that_no_relay_remembers…`, `recipient_shows_lost_ledgers` | The first reads a field of the store. The second shows that the command then fails. |
| `a_message_keyed_behind_one_that_has_long_stalled…` | It waits the two minutes that stranding took. |
| `a_reboot_waits…`, `a_rebooted_member_says…` | They delete the note in memory, and keep every assertion. |
| `a_planned_stop_of_all…` | It drains the load before it compares. |
| `a_learner_leads_on…` | Twenty scripted seeds that must pass replace one that was expected to fail. They stop the load before the disks go. |
| `one_more_relay…` and the quorum's property | They count votes as a relay now does. |
| `an_office_repeats_nothing_unmarked…`, and the hostile rig | Relays take the friend's updates, and a second case was added. |
| The simulator's causes of failure, and placement's | `stranded` is never excused, and copies must span zones. |
| The store's tests of lost keys | They spoil every page of a tree, since a bad root now loses nothing, which another test asserts. |
| The upgrade's count of files | It leaves out `parity`. |

The other changes only follow a new field or name, add a case, or take away a mark of expected failure.

## The rig's upgrade of members from 0.3

`upgrade_by_hand_leaves_one_copy` failed in its set-up in two whole runs, and in none of 24 alone: the upgrade was refused three times in a row.
The first guess was that 0.3 was stopped while still busy. Waiting until it was idle still failed 1 run in 10. The members' answers showed the cause: as the second member of 0.3 stops, one more entry can commit, which only one of
the two applies. The refusal is then right, and 0.3 cannot be changed. So the test was wrong to hold that three tries suffice, and the rig now follows the advice up to twelve times. The verdict is the same.
An independent tester (a model) found the verdict as strict, and the set-up looser: twelve tries would hide a rise in needless refusals.

## `restart_swallows_sigterm`

It kills two of three members to get a new incarnation, and failed in that set-up in 1 run of 20. If the second lives 60 ms longer than the first, it has written its [testament](testament.md),
and the office rightly goes on in the same incarnation. Both now lose that note, as in a reboot. The verdict is the same.
An independent tester (a model) agreed, and found five more scripts with that assumption, which now do the same.

## Outage tests that were eased before they landed

Three new tests in `sim/outages.rs` were changed after they failed. One asked that mail be read, and not only sent, within 5 s of the relays' return. Two struck one operator, and now strike two.
The first asks for the reading again, and now passes. The single operator is back as one test, which is expected to fail.

## From the first voters to the quiet idle office

An independent tester (a model), who wrote none of them, read every change to an existing test since commit 17cd9f26, but for those of the hub's credit. The verdicts come from reading, and the old tests were not run.

| looser, and now tightened | what it had lost | now |
| --- | --- | --- |
| The simulator's checker of stock | It compared only each row's first 8 bytes, and saw bare stock in a key only if a frame named it. | It compares every run of 8 bytes, and searches every key. No planted bug shows that these two can fail. |
| `stock_is_spent_past_six_jammers…` | A run in which under three messages spent stock was played again, even if it broke a promise. | Every run must pass. The wider spacing stays, and three messages must spend where one had to. |

| still looser | what now passes | why it was left |
| --- | --- | --- |
| The simulator's checker of stock | Masked stock in a key that no frame names, and a later frame that names other stock than the first. It compares 8 bytes of a row. | It learns the nonce only from a frame. |
| `flow/tests/stock.rs` | A plan with stock may expose more than one without, within its cap. No test offers it a lane of an unknown operator. | The plan is now made around the stock. Each ledger still passes the exact check. |
| `a_thief_of_the_exporting_office…` | It tests running nodes, where it tested every roster. | That hid [two leaks](bugs/closings-by-file.md), which now have scripts. One is fixed. |
| `held_mail_costs_little_more_than_an_idle_link` | Held mail may cost 290,000 bytes, and not a fifth of an idle link's. That is more than a fifth now. | The idle link got cheaper. The sum behind the figure is right, and nobody has measured the old allowance. |
| `churn_is_fetched_without_comparing_claims` | 132 bytes, for 120 | The 12 are the attestation's, and the fault takes 3,600. |
| Networks of `up`, the lab and the simulator | They begin attested, so no fault meets a network without an attestation, as an upgraded one is. | The electorate's model and the upgrade's scripts cover that. |
| `pages_go_bad_under_load` | `outvoted_total` need not rise. | A restart sets it back. The log must show a snapshot and then that it serves, so the verdict on the member is the same. |
| `.ci/run` | Its rounds put less load beside each test. | No step is gone. |

| as strict, or stricter | change |
| --- | --- |
| `a_founder_whose_disk_dates_from_before…` | It failed, and now drains and passes a barrier before it compares. A barrier cannot bring back a lost entry, and the seeds and faults are the same. |
| `a_backlog_on_a_link_that_drops…` | Four more cuts, under the same limit. It is expected to fail, and only one cut shows that. |
| `with_too_few_relays_messages_wait…` | It watches for longer. |
| `no_flipped_bit_in_the_database_or_its_log…`, two tests of salvage, `store_pages` | They demand the mail where they allowed a refusal. |
| `a_machine_that_is_resumed_twice…` | It now holds with key ahead, and a planted bug fails it. |
| The electorate's model | Each seed runs as before, and again attested. |
| `replayed_send_in_channel_of_03` | Its set-up tries the step from 0.3 to 0.5 up to twelve times. This version still gets one try, and the same verdict. |
| The rig's `fill` | It tries again only when a node took the room, and leaves as little. |

The other changes follow a new field or argument, add a case, or take away a mark of expected failure.
Two new tests of jammers were eased before they landed: one from 5 minutes to 8, and one in its set-up. So were two of outages: `notes_pass_a_file…` got twice the line and the time, and `large_mail_waits_only_seconds…` a mark of expected failure. Only their authors' accounts of these four were read.

The tester changed one test, which a second reader found as strict. `pin_revives_thief_of_earlier_release` compares an office as 0.5 and 0.6 show it, and now expects the new field `groups` to be empty.

## The check of the record after stock

An independent tester (a model), who wrote neither, read the changes to `lab_check.py` and `mixed_check.py`, and the logs of their runs. No check of a promise was eased. The tester ran neither script.

| check | verdict |
| --- | --- |
| `lab_check.py restart` | It has the first `overload`'s load, faults, seed and checks of promises, but no guard. Dropping that was right: the failed run read all 45,000 messages with no breach, and the hub was only too fast to be overloaded. |
| `lab_check.py overload` | It keeps the guard of 3,000 unread at 4,000 a second, and had 8,422. It is looser in one way: the taps judged 24,912 sharings for 120,000 messages. `restart` still judges them all. |
| `mixed_check.py` | Stricter. Without the new options it draws the same random numbers, so its load and faults are the same. `same_size_and_fields` runs always, and caught its planted row in both runs. |

- Neither case in the lab limits a wait, except that all mail is read within 120 s of the last send. A shorter stall would pass.
- The row that is planted for `same_size_and_fields` has wrong fields. None has a wrong size.
- `mixed_check.py --record` cannot judge older records, which lack those fields.

## Two tests that each failed once on a busy machine

`wrong_clocks_stop_nothing_and_expire_nothing` needed a log line during a skew of about a second. The first mend added a lasting skew and a restart at the end. An independent tester (a model) found that looser,
since the restart could clear a stall. The test now keeps its schedule, with that tester's one lasting skew before an existing start.

`mail_outlives_a_mailboxs_quota_its_disk_and_its_replacement` never saw its last three messages arrive, and then passed 243 runs of 243. The cause is not proven. By the same tester's reading,
the mailbox's count can reach three with a parcel that is sent again, and the test then kills the sender too early. It now also waits until the sender reads `held`. A stall in the product is not ruled out.

## `abandoned_file_stops_other_mail`

It failed once in a whole run, and in 1 of 24 alone: its file read `recipient_full`. With the note sent first it failed 4 of 4, and 2 of 2 at commit 17cd9f26, and it passed 4 of 4 with 6 MiB more room.
So the cancelled file's room was free, and the refusal is right: the file, its spare 16 MiB, the note counted twice and the ballast come to 76.8 MiB of 76. The test counted on the file's first piece
to beat the note. The first mend collected the note after 30 s, which an independent tester (a model) found looser. As that tester advised, the note now goes once the file has begun, within the same limits. The other order has no test.

## Closings and first voters

An independent tester (a model) read what commits 73ab657e and bf44c701 changed.

| test | verdict |
| --- | --- |
| `new_relays_carry_early_closing`, `old_command_adds_relays` | Stricter: the same steps and limits, and they must now pass. |
| `a_node_takes_no_closing_that_costs_it_a_revocation` | Stricter. The holder must keep the revocation, where it only had to stop covering other holders. |
| `rig/added_side.py` | As strict. The operators read the same roster from a file, since 0.5 cannot read the upgraded delegate's folder. |
| `rig/mixed.py`, `rig/network.py`, and so every script that upgrades a relay | Looser in one way, by design: the rig runs `first-voters`, so none shows that an upgrade needs no step. Limits are the same, and `first_voters_are_forgotten` covers the slip. |

The rig gives that command folders. The control of `upgrade_with_lost_delegate_key` uses files, as the changelog does.

## Dates, stops and outages' waits

An independent tester (a model) read what commits 4b99c3e6, 1863a990, 19d6d5ea, 4fdb75fb and c9294bbe changed.

| test | verdict |
| --- | --- |
| `paused_recipient_dates_mail_early`, `a_resting_office_dates_its_mail`, `page_waits_for_old_history` | Stricter: the same limits, and they must now pass. The last two check more. |
| The hostile rig's drawn frames | As strict. It draws the new `Clock` too, so a seed gives other frames than before. |
| `old_channel`, `rig/old_history.py` | As strict. A helper has a new parameter. |
| The simulator's `dates`, `deadlines`, `outages`, `anchor`, `explored` and `files` | They only gained tests. |

That tester rewrote `running_network` to follow all of the changelog's steps on a deployed network. It keeps the final checks and their limits, and also repeats each note under its key. Nobody else has read that change.

## Satellite outages, first voters, receipts, the hub and stock

An independent tester (a model) read these changes.

| commit | test | verdict |
| --- | --- | --- |
| 5532768e | The simulator's `outages` | Stricter: 5 s for 10, and 40 s for 150. |
| 2fc7c193, a30bfc87 | `old_rotation_repeats_first_voters`, `closing_shuts_out_published_revocation` | Stricter: the same steps, and they must now pass. |
| 2fc7c193 | `upgrade_with_lost_delegate_key` | As strict about mail, with the same 90 s. `first-voters` must now succeed there, so it no longer checks that a refusal names `attest-stopped`. |
| 2fc7c193 | The hostile rig, `rig/added_side.py` | As strict. The drawn pongs never carry the new `first_voters`. |
| d6868bcc, a30bfc87 | `take_over_drops_published_revocation` | Stricter. It must pass, and the offices must come together with no second revocation. |
| 59ecf300 | `a_thief_of_the_exporting_office_drops_no_revocation_by_closing_early` | Stricter. The holders may never become fewer, and all 75 nodes must learn the revocation. It no longer shows that an office which lacks one stays unconfirmed. |
| ec3adfd1 | `rig/restored_relays.py` | As strict. Its earlier callers take the same steps. |
| b2e89938 | `zone_outage` in `workloads/measure.py` | A measure, and slightly looser. The messages of a run's last millisecond count with its last minute, so they cannot make the worst minute alone. None is left out. |

Commit 725a3340 and the crowded hub's commits change no test. Those on a field office's stock add one.
