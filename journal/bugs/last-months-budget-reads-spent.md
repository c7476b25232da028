# With no link, last month's budget reads as spent

**Found by.** An independent tester (a model). It is open, and came with [the fix for a reset clock](budget-never-turns-on-a-reset-clock.md): 0.6 passes the script.

**The promise.** A waiting message's `reason`, and `doctor`, name the true cause.

**How it shows.** A laptop spends its budget and is off for 32 days. It starts with no link, and every clock is right. `status` shows the old month, a new note reads `budget_spent`, and `doctor` says to raise the budget. It ends once the link is back.

**Cause.** Until the relays answer, the month goes by `least_time`, which leaves out time switched off and sleep.

**A fix to try.** Until then take the later of that and the machine's clock, as `with_best_clock` does. Or name the missing link first.

**Test.** `clocks/last_months_budget_reads_spent.py`.
