# Setting the clock right erased an unsent file, and mail that had just been removed

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A laptop booted in 2010. Within a minute of the correction both were gone.

**Cause.** The page's periods went by the wall clock, and a letter that was not all sent was erased like any other.

**Fix.** [Countdowns](../page-timers.md) use the relays' time or the running time. Such a letter has none.

**Test.** `tests/bugs/page/corrected_clock_erases_letters.py`, which now ends within the five minutes of grace, and `tests/bugs/page/timers_erase_only_what_is_settled.py`, which goes past them.
