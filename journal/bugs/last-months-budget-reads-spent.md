# With no link, last month's budget reads as spent

**Found by.** An independent tester (a model). It came with [the fix for a reset clock](budget-never-turns-on-a-reset-clock.md): 0.6 passes the script.

**The promise.** A waiting message's `reason`, and `doctor`, name the true cause.

**How it shows.** A laptop spends its budget and is off for 32 days. It starts with no link, and every clock is right. `status` shows the old month, a new note reads `budget_spent`, and `doctor` says to raise the budget. It ends once the link is back.

**Cause.** Until the relays answer, the month goes by `least_time`, which leaves out time switched off and sleep.

**Fix.** Until a start has heard the relays, the month goes by the later of the machine's clock and the time last heard. After a sleep it goes on from the time last heard. So a clock that is ahead books a start's first bytes to a later month.

**Test.** `clocks/last_months_budget_reads_spent.py`.
