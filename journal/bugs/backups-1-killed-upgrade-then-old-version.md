# A killed upgrade left a stale copy that later replaced the live store

**Found by.** An independent tester (a model).

**How it showed.** An upgrade from 0.2 was killed late, and the old version was put back. The 10 messages that it accepted gave 404 after
the next upgrade.

**Cause.** Once the copy has its name it wins. The old database went last, so the old version still opened it.

**Fix.** The old database is renamed just before the copy gets its name. Every released version refuses a folder with `bodies` and no
`store.db`. If the crash comes between the two, the next start renames it back.

**Test.** `tests/disk_faults/upgrade.rs` checks after a crash at each call that the two never stand side by side;
`tests/bugs/backups/killed_upgrade_then_old_version.py`.

**Cost.** None.

**What we got wrong, and what is left.** Comparing commit counts is not enough: with its log shredded, the old store starts rolled back. The
old database is not moved into `rebuilt`, since 0.4 would delete that folder with it. A folder that an earlier version's killed upgrade
left, and that 0.1 or 0.2 has used since, is still replaced by that copy.

**Test of what is left.** `tests/bugs/backups/old_versions_killed_upgrade.py` is expected to fail. No fix was tried.
