# An export that was made before its period ended passes the audit, if the office's clock is fast

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** An export fails if it "was made before the period ended", and a message "is never in none" (docs/operations.md). The promises hold "when clocks are wrong" (docs/promises.md).

**Trigger.** An ordinary fault. An office's clock is two days fast, so the guide's monthly timer fires two days early. It then sends more mail.

**How it shows.** On the next day, `audit check` with both offices' exports exits 0 and names nobody as missing, though a ledger of that day is in no export. 4 of 4 runs. With a right clock the same export fails. With no fault at all, an export for the next 20 days also passes, on the day on which it is made (1 run).

**Cause.** `export` (src/inspect/audit/export.rs) takes `made_on` from the machine's clock. `period_fault` (src/inspect/audit/report.rs) goes by that, though the same header has the network's time in `as_of`. It also excuses any export that was made today.

**Fix.** An export is dated by the earliest that it can be by the relays' word: the network's time, or with no link the last that was heard plus the running time since. The machine's clock has no say. Exports of 0.6 are judged by their `as_of`.

**Cost.** An office that was off at the period's end must reach its relays before it exports.

**Test.** `early_export_of_a_fast_clock_passes.py`
