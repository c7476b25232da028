# Sends that are accepted before the line is up hide a rollback

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** A snapshot undid 20 sends. The office started with no link and accepted as many. Nothing warned, and the audit passed without 20
ledgers.

**Cause.** The greeting that asks the relays carries a count that those sends have already raised.

**Fix.** A relay already names the last start that served, with its count. The office compares that with what its store had accepted when that start ended.
It reads this off its outbox: the lowest order among the mail of any later start.

**Test.** `tests/bugs/rollbacks/offline_sends_hide_rollback.py`, which was marked as failing, and the simulator's `mail_that_is_accepted_with_no_link_hides_no_rollback_from_the_relays`.

**Cost.** None.

**Set aside.** The tester's guess, to ask with the counts as they were at the start. One more restart with no link would hide the rollback again.

**Mended later.** Offline mail that had already failed at its deadline before that restart was not in the outbox, and still counted. [Lost ledgers](marks-2-queued-mail-hides-a-rollback.md) could then hide behind it.
Each start now stores the count that it began with. The simulator's `mail_that_expires_with_no_link_hides_no_rollback_from_the_relays` shows it.
