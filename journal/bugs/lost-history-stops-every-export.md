# One lost block of history stops every export, for all periods

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** For lost history, "an audit of their period fails" (docs/store.md). Where ledgers are missing, "the ledgers that are there are still checked" (docs/operations.md).

**Trigger.** Damage to history that the parity cannot mend. Two days later the office exports that later day alone.

**How it shows.** Exit 1, "a block of settled messages fails its checksum", and no file. 4 of 4 runs, and the control passes. From reading: that lasts until the block is forgotten, 90 days on, and one row that `repair --lose-mail` has given up does the same. The ledgers that come due meanwhile are forgotten unexported.

**Cause.** `export` (src/inspect/audit/export.rs) reads every page, and picks the period afterwards. `Ledgers::page` (crates/api/src/admin/audit.rs) asks with `needs_all`, so the first lost row ends the list.

**Fix.** With `gaps=true`, `/v1/audit` reads a damaged span row by row, and lists what is lost as a gap, dated by the table of expiries. The export signs the gaps, and `check` treats them as forgotten ledgers. Without that parameter it is still an error, so no older client overlooks one.

**Cost.** The date is in running time, so it moves later by all the time that the office has been off since. A period just after the loss can therefore fail too. Its ledgers are exported and checked all the same.

**Test.** `lost_history_stops_every_export.py`
