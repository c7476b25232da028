# A letter that failed during a month's leave was erased unseen

**Found by.** An independent tester (a model), on real processes.

**How it showed.** After 31 days switched off, the letter failed at the start, and no folder had it.

**Cause.** A sent copy went 30 days after it was sent, whatever had become of it.

**Fix.** The 30 days begin once every part has arrived, or has failed and had its warning dismissed. See [Countdowns](../page-timers.md).

**Test.** `tests/bugs/page/failed_letter_vanishes_after_a_month_off.py`; `tests/bugs/page/timers_erase_only_what_is_settled.py`.

**What is left.** Sent lists no program's message of over 30 days, failed or not. `/v1/messages` has it.
