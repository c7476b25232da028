# A crash just after a send leaves the time off out of its deadline

**Found by.** The developers (models) named it as a cost of [the new deadlines](../deadlines.md). An independent tester (a model) wrote the script, while trying to refute [an argument](../fault-model.md).

**How it shows.** An office has its link, accepts mail with the default deadline, crashes within 20 s, and is off for 8 days. The mail then arrives a day after its deadline. Version 0.5 failed it.

**Cause.** Only a deadline under 7 days asks the relays for the time at once. The others wait for the usual pings.

**Test.** `tests/bugs/clocks/crash_hides_a_long_deadline.py` is expected to fail. With a deadline of 6 days it passes.

**Options.** Answer every send only once it is stamped, which costs each a round trip, and 8 pings that sends at one moment share. Or ask at once and do not wait, which leaves one round trip in place of 20 s.
The mail is late, and never fails early.

**Why it stays.** Take two histories. In one, mail is accepted, the power goes, and the office is off for 8 days. In the other, the machine is paused for 8 days with all its clocks, accepts the mail, and the power goes.
Until a round trip that began after the request has ended, the disks and the relays are the same in both. So a design is late in the first, early in the second, or makes every send wait for that round trip.
No lease helps, since any send may follow a pause. The wait would hold a program that sends one message at a time to one for each round trip. It is paid for deadlines under 7 days only.

**Built, and taken back.** Mail that had not arrived within 2 s asked for its stamp at once (the commit "Ask the time for mail that has not arrived within a heartbeat"). The 20 s became under 3, and mail that arrived paid nothing.
But `held_mail_costs_little_more_than_an_idle_link` then took 1,797,528 bytes against an idle link's 1,457,418, and a roll call and two seeds on thin links passed their bounds on waits. It did not end the case either.

**Tried, and not kept.** A resting office [asks along with its news](resting-office-dates-no-mail.md). Without the condition in `ask_the_time_with_news`, any office does. But first mail to an absent office is keyed at once, so it gained nothing.
And one pair then missed the bound of `mail_that_had_too_few_relays_moves_within_five_seconds_of_their_return`, for a reason that was not found.

**The whole cure was built, and not kept.** Every send asked for its stamp at once, and was answered only with it: `Deadline::SHORT` was raised past the default. The script then passed in 3 runs of 3.
But three of the simulator's tests failed: `held_mail_costs_little_more_than_an_idle_link`, `a_roll_call_on_shared_processors_drains_and_leaves_the_hub_as_it_was` and
`the_seeds_that_held_up_a_healthy_pair_keep_the_bound`. The table has the time to hand over 50 notes one by one, in three runs of a debug build on a busy machine.

| round trip | today | with the cure |
| --- | --- | --- |
| local | 0.04 to 0.05 s | 0.17 to 0.22 s |
| 0.6 s | 0.08 to 0.13 s | 30.4 to 30.8 s |

**Not built.** The relays could keep the time of that news for the next start. But a kill at once can beat that news, and it leaves only every 30 s.
And a running machine that is rolled back can accept other mail under the same count, which would then fail early.

**Tried again.** All mail but parcels asked for its stamp at once, unless the office's budget was spent. `the_seeds_that_held_up_a_healthy_pair_keep_the_bound` then passed.
`a_roll_call_on_shared_processors_drains_and_leaves_the_hub_as_it_was` still failed, and its cause was not traced. The test of bytes was not run to its end.
