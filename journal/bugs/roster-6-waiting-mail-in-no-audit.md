# Mail that waited over the end of a period was in no audit

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Mail was accepted on a period's last day, and left after that period's export. Two consecutive exports lacked it, and both passed.

**Cause.** An export chose by the day of acceptance, but a ledger exists only from keying.

**Fix.** Each ledger comes with the latest time at which it can have been keyed: when it settled, or now. An export takes all that was accepted by its
last day and may have been keyed since its first.

**Test.** `tests/bugs/audits/audit_misses_late_keying.py`.

**Cost.** A message can be in two exports. Running time leaves out the time that an office was off, so one that is often off exports more old ledgers
again.

**Tried, and wrong guesses.** We first meant to fail an export while its period has unkeyed mail. But mail that went by mailbox stays unkeyed until it
is collected, and may be keyed then, so a hub's audit would never have passed. Storing the day of keying changes the packed history's format.
