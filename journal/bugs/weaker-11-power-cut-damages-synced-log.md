# A power cut that damaged a synced block of the log lost accepted mail silently

**Found by.** A review of the documents against the promises. A script repeated it on real processes.

**How it showed.** Five accepted messages gave 404, and the office started with no warning.

**Cause.** SQLite takes a damaged log for one that ends there. The file `commits` exposes that, but was never synced, so the same cut took it back too.

**Fix.** `commits` is synced after each commit, before anyone hears of it. Two blocks take turns, so a torn one leaves the last confirmed count. The
office then refuses to start, as it does for any damage to its lists. Deleting the file to go on used to leave no trace; now the store takes itself for an
old copy, so that its peers send again what it lost and repeats are marked.

**Test.** `tests/bugs/power/power_cut_damages_synced_log.py`, and in `store/tests/damage.rs` `a_cut_log_is_refused_whichever_block_of_the_count_is_torn_too`
and `a_store_that_goes_on_without_its_count_knows_itself_for_old`.

**Cost.** One more sync in each commit of a plain office: three where there were two for a send.

**Tried on paper.** Syncing the count beside the commit saves the wait, but a count that is ahead would then refuse a sound store. A second copy of the
log would mend this one file, while the same disk can as well damage `store.db` or `bodies`.

**What is left.** The writes that the disk destroyed are gone, as with [any loss of the only disk](known-12-one-disk-loses-mail.md).
