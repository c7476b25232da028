# Each start of a restored office undoes new removals

Found by an independent tester (a model).

**Promise.** A removed letter leaves the inbox, and is erased after an hour.

**How it shows.** A restored office has no link yet. A letter is removed on the staff page. After a restart it is back in the inbox. Version 0.6 passes.

**Cause.** The [fix for letters that were put back](restore-erases-letter-that-was-put-back.md) runs at each start while the store counts as old, which lasts until it reaches its relays.

**Fix.** Removals are taken back only at the first start after the store went back. The totals already name the file that they were last opened in, so no row was added. A repair that gives up writes or records clears that name.

**Test.** `backups/restart_after_restore_undoes_a_removal.py`
