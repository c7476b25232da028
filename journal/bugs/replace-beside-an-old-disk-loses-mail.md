# `member replace` loses mail with no `--lose-mail` if another member's disk is old

**Fixed.** Found by an independent tester (a model) in 0.7.0.

**Promise.** "`replace` and `remove` refuse a dead member that may have such a copy" (docs/members.md).

**Trigger.** As [with an empty disk](replace-erases-the-last-copy.md), but that member's `data` goes back to an old copy.

**How it shows.** The command exits 0, and the office no longer knows the latest mail. When the replaced machine starts, it erases the only copy.

**Cause.** The two that run cannot tell that a disk is old. The removed member does not look whether its log has entries that the office lacks.

**Fix.** A voter that waits after a restart [counts as lacking its log](../disks-that-may-be-old.md).

**Test.** `members/replace_beside_an_old_disk_loses_mail.py`
