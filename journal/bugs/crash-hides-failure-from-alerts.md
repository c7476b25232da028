# A failure just before a crash raised no alert

**Found by.** The developers (models), by reading. A script then showed it.

**Cause.** `failed_messages_total` lived only in memory, so a failure after the last scrape was never seen. The same held for a clean stop.

**Fix.** The commit that fails a message also counts it in one record. A start begins its counters from the failures of the last five minutes of running time, and from those that led up to them with no such pause.
The package's alert already fires on a counter above zero after a start.

**Not taken.** Counters that never reset. That rule would then fire at every start, and without it an office that was off for over 15 minutes raises nothing.

**Cost.** A restart within five running minutes of a failure can raise its alert a second time.

**Test.** `operators/crash_hides_failure_from_alerts.py`.
