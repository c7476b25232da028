# A rollback to when mail was queued goes unnoticed

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** That mail was keyed and collected after the snapshot. It then read `collected` with no ledger, and the audit passed.

**Cause.** The relays' mark counts acceptances, and a ledger is made at keying.

**Fix.** Relays are also told which message was keyed last. A snapshot from before then has either not accepted that message, or starts with it unkeyed, and
the office checks both.

Mail that was accepted on a spent budget had never been told of, even after it left. It is now, when the budget returns, at the next keying, or at a stop.

**Test.** `tests/bugs/rollbacks/queued_mail_hides_rollback.py`, which was marked as failing. In the simulator, `relays_tell_a_sender_of_a_rollback_that_loses_only_ledgers` and
`mail_that_was_accepted_on_a_spent_budget_hides_no_rollback_once_it_has_left`.

**Cost.** A few bytes in each greeting. Mail that is keyed over a second after its acceptance takes a second round of news, of about 3 KB. News of an acceptance waits that second.

**Set aside.** The tester's guess, to count keyings. That is a new stored number, on which members that upgrade at different entries of their log would disagree.

**Mended later.** A crash on a spent budget, and then a rollback, lost the mail that waited with no warning. That mail had no ledger.
Telling the relays all the same mends it, but then held mail costs 16% more than an idle link, and `held_mail_costs_little_more_than_an_idle_link` allowed 10%. That cost is now paid, and it allows 20%.
The simulator's `a_crash_on_a_spent_budget_hides_no_rollback` shows it.

**Our first fix missed members.** An independent tester (a model) showed both rollbacks still hidden there. A member's office starts with none of the outbox, though the simulator gives it all.
A member now reads its whole outbox once more at each start, which holds up its store for that long. The tests are `tests/bugs/rollbacks/members_queued_mail_hides_rollback.py` and
`members_offline_sends_hide_rollback.py`.
