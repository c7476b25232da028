# Sends that are accepted before the line is up hide a rollback

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** A snapshot undid 20 sends. The office started with no link and accepted as many. Nothing warned, and the audit passed without 20
ledgers.

**Cause.** The greeting that asks the relays carries a count that those sends have already raised.

**Fix.** None yet. The tester's guess: ask with the counts as they were at the start.

**Test.** `tests/bugs/marks/offline_sends_hide_rollback.py`, expected to fail.
