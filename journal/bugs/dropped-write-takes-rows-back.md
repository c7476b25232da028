# A write that the disk dropped took rows back unseen

**Found by.** The developers (models), by reading, when pages got [checksums](../page-checksums.md).

**How it showed.** A disk confirms a checkpoint's write and drops it. The older page has a good checksum, so lists left mail out and settled mail was queued again.

**Cause.** Nothing knew which version of a page is the latest. A start saw that the parity did not fit, took the parity for wrong, and summed afresh.

**Fix.** The process remembers the checksums of the last 65,536 pages that it has copied, so a stale one reads as bad. A lone office then mends it, and a member copies another's database.
At a start and in `repair`, the ratio of a stripe's two sums names the one stale page, and the hash of all versions confirms that before anything is written.

**Test.** `no_dropped_write_of_a_page_takes_a_row_back`.

**Cost.** Up to about 2 MB of memory, and one more lock for each page read.

**Left.** After a restart it finds only one such page, and not that of the totals, where the parity may as well be behind. The start of a member with company,
or of a database over 64 MiB, does not look. The counts of rows and the members' digests are then the only checks. `two_dropped_writes_take_no_row_back_over_a_restart` is expected to fail.
