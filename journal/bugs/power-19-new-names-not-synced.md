# Commands reported success before a new name was synced

**Found by.** An independent tester (a model).

**How it showed.** After a power cut that kept only synced names, the folders of `key new`, `init office` and `member add --out` were gone,
and so was a root's first journal.

**Cause.** The parent folder was not synced.

**Fix.** `create_folder` and `sync_name` in `crates/durable` do that, and those commands use them.

**Test.** `tests/bugs/power/new_names_not_synced.py`.

**Cost.** None.
