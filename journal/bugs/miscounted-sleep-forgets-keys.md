# A miscounted sleep forgets idempotency keys and history

**Found by.** An independent tester (a model), in a record of clients' requests under wrong clocks.

**The promise.** A repeat under the same key gives no second message until 24 hours after the first has settled, also when clocks are wrong.

**How it shows.** A report is collected. The sender's hardware clock then adds two days to a short sleep. A repeat, seconds later, gets a new id and arrives again.
With 100 days added, the settled message gets 404 and its ledger is gone from the audit.

**Cause.** Keys and history expire by running time (`keeps_key` and `upkeep/prune.rs`), which has each sleep as the machine counted it. Only deadlines leave out what the relays do not bear out.

**Fix.** Running time [leaves sleep out](../two-clocks.md).

**Test.** `clocks/miscounted_sleep_forgets_keys.py`.
