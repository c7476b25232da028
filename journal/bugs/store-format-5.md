# 0.4 would have opened a store that 0.5 had written

**Found by.** A review of this version's changes.

**How it could show.** Nobody has run it. 0.4 does not know the newer entries of the members' log, and it takes the holes in `bodies` for
room.

**Cause.** The format was still 4.

**Fix.** The first start sets format 5, once every check has passed. No row changes.

**Test.** `a_released_store_opens_whole_is_packed_and_expires` and the tests after it in `store/tests/upgrade.rs`;
`tests/bugs/backups/releases_open_whole.py`, which upgrades a network of each release.

**Cost.** The way back to 0.4 is a backup from before the upgrade.
