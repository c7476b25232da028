# A write that the disk dropped took rows back unseen

**Found by.** The developers (models), by reading, when pages got [checksums](../page-checksums.md).

**How it showed.** A disk confirms a checkpoint's write and drops it. The older page has a good checksum, so lists left mail out and settled mail was queued again.

**Cause.** Nothing knew which version of a page is the latest. A start saw that the parity did not fit, took the parity for wrong, and summed afresh.

**Fix.** The process remembers the checksums of the last 65,536 pages that it has copied, so a stale one reads as bad. A lone office then mends it, and a member copies another's database.
At a start and in `repair`, the ratio of a stripe's two sums names the one stale page, and the hash of all versions confirms that before anything is written.

**Test.** `no_dropped_write_of_a_page_takes_a_row_back`.

**Cost.** Up to about 2 MB of memory, and one more lock for each page read.

**Over a restart.** The sums name only one page, and only at a small, lone store. So the file `versions` now keeps those checksums. It gains a record whenever the log starts afresh, and is never synced.
A wrong record would call a sound page bad, so records form a chain, and count only up to one that has the present log's salt, and only if that log has a commit. A checkpoint by another program so voids the file.
We rejected a synced table, which adds a sync to each checkpoint and turns its own dropped write into hundreds of bad pages.
Tests: `two_dropped_writes_take_no_row_back_over_a_restart` and `a_member_finds_a_dropped_write_after_a_restart`. It costs one small write a checkpoint.

**Left.** A power cut could take the file's end, until [it was synced](../one-log.md). More stale pages than the parity mends [need a repair](old-database-forgets-keys.md).
