# A store of 0.6 that had used a mailbox did not open

Found by the upgrade tests, before any release.

**How it showed.** The office called a record of a conversation damaged, and did not start. Nothing was deleted.

**Cause.** Side lines added two fields in the middle of a contact's row. We converted the rows of format 5, and missed that those of format 6 are read as they are.

**Fix.** Both are stored at the row's end, where they may be missing.

**Test.** `upgrades/rejections_outlast_the_upgrade.py` and `upgrades/old_parcel_leaves_for_a_replaced_key.py`.
