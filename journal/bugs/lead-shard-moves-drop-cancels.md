# Cancels of held mail at an office of members

**Found by.** An independent tester (a model), as a lead: 24 of 52 cancelled messages arrived, and the shard moves of a start were suspected.

**How it showed.** It no longer does. With four senders and 120 cancels, none arrived in five runs.

**Cause.** That run was made before [tombstones were stored](record2-3-tombstones-forgotten.md), and a shard move drops what is only in memory.

**Fix.** None was needed. A parcel is now taken only behind the commands that it causes, whether it is mail, a tombstone or a receipt.

**Test.** `tests/bugs/members/cancels_reach_members.py`.

**Cost.** None.
