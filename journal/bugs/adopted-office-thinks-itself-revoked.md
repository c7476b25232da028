# After a routine rotation, an office that is in force calls itself revoked and refuses mail whenever its link is down

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** 403 `revoked` means that "this office's key has been revoked" (docs/api.md). An office "must accept mail with no link" (docs/promises.md).

**Trigger.** Plain use, and then a lost link. An office is enrolled while the delegate's rotation is with the root. It is out of force for 30 s, until `take-over --adopt`. It links to fewer than all relays, as every field office does. Its mail flows again. Later its link drops.

**How it shows.** A send gets 403 `revoked`, the status has `revoked: true`, and `doctor` says `revoked_key` and advises a successor. 3 of 3 runs. The control passes. By the code it recurs at every outage until a restart, and `--bring-back` leads there too.

**Cause.** `LinkManager::refusals` (crates/protocol/src/link_manager.rs) forgets a refusal only when that very slot is live again. While refused, the office tries far more slots than it later keeps. `refused()` (link_manager/queries.rs) believes the stale ones as soon as no link is up.

**Fix.** Offices and relays each had a table of refusals, with the same mistake. They now share one (`links/refusals.rs`). A refusal lapses once more confirmed relays than there are jammers have answered pings that left after it.
Clearing all at any such answer would be wrong: while a revocation spreads, some relays refuse and others still answer. It sends nothing more.

**Test.** `adopted_office_thinks_itself_revoked.py`
