# `recv --out` forgot what a killed reader had saved

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** A reader was cut off between saving two messages and collecting them. One was then damaged in the office. Once that had healed, it was saved a second time, with exit 0.

**Cause.** Any round that succeeded, or found nothing to take, deleted all lists of saved files. But a round leaves out what is damaged or behind damage, and what it has no room for.

**Fix.** Earlier readers' lists stay until all that they name is collected, or nothing is left to take and nothing is damaged.

**Test.** `tests/bugs/receiving/recv_forgets_list_at_damage.py`.

**Cost.** The hidden folder stays for as long as the damage does.
