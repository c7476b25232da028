# The loosened tests, made strict again

[Twenty checks had been eased](changed-checks-0.6.md) on the way to 0.6. We put each back as it first was, and looked at what failed.

## Strict again

| check | now |
| --- | --- |
| The lab's rule for rescues | In a run of real processes, a rescue is a breach if nothing but six jammers went wrong. It allowed 24. |
| The simulator's | So is any rescue once the faults are over, unless the recipient has started again since the last plan. It allowed one for each message. With no excuse at all, seed 299 of 400 failed: its recipient keeps shifts, and came back with other links than the plan was made for. With that one excuse, seeds 400 to 1,599 have no such breach, and nor has 1073312. |
| `slow_clock_after_days_off` | It does not restart the recipient, and passed 10 runs of 10. |
| The test of a jammer that spares echoes | 5 minutes, for 8. |
| `pages_go_bad_under_load` | `outvoted_total` must rise. |
| `pause_puts_off_repair`, `k1_replay_frees_a_listed_block` | The first has its first order of faults. Each fails when its bug is put back. |
| The outside check's audit | It waives only an office that it has restarted. |

## The first form was wrong, and what it covered has its own test

| check | why | test |
| --- | --- | --- |
| `abandoned_file_stops_other_mail` | Behind the note, the file rightly has no room. | `note_ahead_of_a_file_that_only_just_fits` has that order. |
| `restart_swallows_sigterm` and five more | With a testament the office may rightly go on, and their set-up needs it to start anew. | `two_restart_together_with_their_testaments` takes either outcome, under load. |
| `flow/tests/stock.rs` | Plans are now made around the stock. | A lane of an unknown operator is offered again. Two lanes on one slot are not: the planner is promised none, and when we gave it two its plan failed the test. |

## The first form fails, and is now a known issue

| check | expected to fail |
| --- | --- |
| `minority_outage_stops_all` and `half_of_one_of_two_stops_all`, with no anchor | `mail_moves_over_42_of_60_relays_while_the_anchor_is_away`. Both scripts failed 2 of 2. We tried no fix. |
| `held_mail_costs_little…`, at a tenth of an idle link | `mail_that_waits_for_a_budget_costs_under_a_tenth_of_an_idle_link`. It costs 39% at the sender and 28% at the recipient. We tried no fix. |

## Left as they were

| check | why |
| --- | --- |
| `retries_across_restarts…` | Its filter starves every sharing, so each rescue is needed. It has exactly the 12 that it allows. |
| The simulator's excuses for marks | The product makes those marks, and [the cure was worse](true-answers.md). |
| The attestation at the explorer's end, and in `removal_makes_second_quorum` | It is given only where no relay could find a quorum, which [nothing else can end](roster-proofs.md). |
| `bring_up` | A quarter of the explorer's seeds skip it, but for those of isolation. All networks still begin attested. |
| `mail_outlives_a_mailboxs_quota…`, `wrong_clocks_stop_nothing…`, the upgrades from 0.3 | Their first forms raced, and their verdicts are the same. The first one's single failure is still not traced. |
| `churn_is_fetched…` | The 12 bytes are the attestation's. |
| `lab_check.py`, and the rounds of `.ci/run` | Not looked at. |
| The checker of stock | It now compares what every frame names with the first. Masked stock that no frame names is still not judged. |

## Those that 0.7 had eased

`note_stops_a_file_for_good` passes with its bug put back. Since its port at 12db6f3b, the room that returns is more than the old margin asked. `unfinished_file_raises_the_room_a_note_needs` fails with that bug, and passed 10 of 10 without it.

`altered_backup_is_restored` demands exit 1, the cause in words, and an empty `data`. The others in [the](fixes-of-0.7.md#tests-that-are-looser-than-before) two [lists](true-answers.md#tests-that-are-looser-than-before) are as they were.

## A second reading

An independent tester (a model), who wrote none of these changes, read them against their first forms. The tester ran no Rust or browser test, so those verdicts come from reading, and the counts of seeds and of planted bugs above are unchecked.

| still looser than at first | how |
| --- | --- |
| The lab's rule for rescues | Any other fault, even one killed relay, brings back the 24. Since ef787bc4 so does every simulated run. Its unit test shows that it can fail. |
| The simulator's | It acts only after `declare_faults_over`, which only the explorer calls. So no checker sees a needless rescue in a scripted or played run. Its first form had no excuse. The new one has no count, and lasts until the sender meets the recipient's new start. |
| `mail_moves_while_half…` | It is the third test that was given an anchor, and the tables above leave it out. So they do the outage tests that strike two operators for one, whose first form is `one_unsteady_operator_stays_out_of_plans`. |

| as strict, or stricter | why |
| --- | --- |
| `pages_go_bad_under_load` | It still excused a member whose log named its catalog. With the catalog's own page spoilt, none of three members named it or restarted. The excuse is gone. |
| `slow_clock_after_days_off`, `altered_backup_is_restored`, and the three new scripts | They are as described, and each passed. `two_restart_together…` allows any mark once the third member has restarted. |
| The jammer's 5 minutes, `pause_puts_off_repair`, the outside check's waiver, `bring_up`, both checks of stock | They are as described. No planted bug shows that the comparison of frames can fail. |
| `killed_restore_revives_token` | With its new moment for the kill, it shows the bug on 0.3 and 0.4, and passes now. |
| `upgrade_keeps_the_logs_end_on_one_disk` | Both changes are to its set-up. The first member must still exit for lack of disk and the others upgrade, and the verdict is the same. It passed. The tester did not run it with its bug put back. |
| `running_network` | Stricter. It has every step, repeats each note under its key, refuses extra mail, and gives the members one try. Its move to `rig/upgrade.py` changed no verdict. |
| `handover.test.js` | It follows the page's new words and one more step, and keeps each assertion. |
| `a_start_repairs_the_live_tables…` | It demands one exact outcome for each place. For the first page that is now a repair, which the scrub then checks. |
| `groups_and_one_way_tokens` | Each expected value is still exact. A delete of another's mail gets 204 for 403, and the mail must still be there. |
| `bad_history_page_stops_page` | 613ed304 let `doctor` be silent. e680c20f demands its word again, for damage beyond the parity. |
| `doctor`'s credentials, and the three scripts that count two readings | The first has two cases for one. The others strike as far into the upload as before. |
| The batch in `rig/holdings.py` | Each note must still be found by its key, with its ledger. None is now a single send. |
| `offices_that_are_never_on_together…` | Four ledgers for five, since the cancel now takes its message's place. It asserts that. |
| The tests that went with K26's note | They tested the note. The two scripts of unmarked repeats stay, and must now pass. |
| The runner's three tries | Only an open bug that did not show is run again. No failure is. |

The testers' edits of their own scripts were not read. `mailbox_replays_after_live_snapshot` also passes if the mail never comes again, and in a like set-up it did not within 70 s.
Made to demand that the mail comes again within its 60 s, it failed 10 runs of 10. The rollback [voids the parcel](bugs/moved-office-drops-held-mail.md), so the script now starts the sender, and demands the mail and its mark.

`an_offices_own_key_signs_no_parcel_to_it` had lost its case of a third office. That is back as `…signs_no_parcel_that_its_mailbox_brings_from_a_third`, which fails if a parcel's signature goes unchecked.
`an_offices_own_key_and_its_mailbox_forge_no_mail_to_it` now waits 2 s before it looks. It fails if 0.4's unsigned parcels are opened again, and did so without the wait too.

## Stricter since that reading

The whole simulator suite passes with these three.

| check | now |
| --- | --- |
| The lab's rule for rescues | It judges simulated runs again, unless they had a filter, an impairment, a changed rate, a merger or a lost key. The changed rate is needed: in `a_copy_never_serves_while_the_office_is_only_slow` a link falls to 400 kbit/s, and a message is rescued. |
| The simulator's | Each start of the recipient excuses one rescue of a message, and no more. |
| `checker/marks.rs` | It is as in 0.6. It had excused marks on held mail whose recipient the relays had forgotten. The product still makes those, but no test of the suite needs the excuse. A seed that meets one will report it. |

Two stay looser than at first. Any listed fault but jamming still allows the lab's 24 rescues, and we tried no lower count.
The excuse for mail that both ends may have forgotten stays: without it, both samples of the explorer's seeds that we ran failed.
