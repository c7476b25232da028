# Restoring an office of members put its tokens' drafts out of reach

**Found by.** An independent tester (a model).

**How it showed.** After `backup` and `restore`, no token could open the drafts and sent copies, and 30 days later they were erased.

**Cause.** They are filed under a token's name and random id. A restore drops the members' tokens, since any may have been revoked after the
backup, and nothing could make a token with an old id.

**Fix.** A restore of a member's backup writes a record with the name and id of each token, and no secret and no right. `token create` under
that name keeps the id. `token revoke` drops it.

**Test.** `tests/bugs/backups/members_restore_loses_drafts.py`.

**Cost.** A new token under the name of one that was in the backup inherits its drafts and idempotency keys, unless that name is revoked
first.
