# Each start of a restored office undoes new removals

Found by an independent tester (a model). It is open.

**Promise.** A removed letter leaves the inbox, and is erased after an hour.

**How it shows.** A restored office has no link yet. A letter is removed on the staff page. After a restart it is back in the inbox. Version 0.6 passes.

**Cause.** The [fix for letters that were put back](restore-erases-letter-that-was-put-back.md) runs at each start while the store counts as old, which lasts until it reaches its relays.

**Fix to try.** Take removals back once, when the store becomes old.

**Test.** `backups/restart_after_restore_undoes_a_removal.py`
