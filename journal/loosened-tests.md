# The loosened tests, made strict again

[Twenty checks had been eased](changed-checks-0.6.md) on the way to 0.6. We put each back as it first was, and looked at what failed.

## Strict again

| check | now |
| --- | --- |
| The lab's rule for rescues | A rescue is a breach if nothing but six jammers went wrong. It allowed 24. |
| The simulator's | So is any rescue once the faults are over, unless the recipient has started again since the last plan. It allowed one for each message. With no excuse at all, seed 299 of 400 failed: its recipient keeps shifts, and came back with other links than the plan was made for. With that one excuse, seeds 400 to 1,599 have no such breach, and nor has 1073312. |
| `slow_clock_after_days_off` | It does not restart the recipient, and passed 10 runs of 10. |
| The test of a jammer that spares echoes | 5 minutes, for 8. |
| `pages_go_bad_under_load` | `outvoted_total` must rise, unless the member's log names its catalog. It passed 20 of 20, so we have not seen that excuse used. |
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
