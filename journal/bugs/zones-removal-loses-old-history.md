# Removing a member that is down gives up the only old history

**Found by** an independent tester (a model).

**How it showed.** Two of three members had fresh databases, and the third stopped before they had fetched the old history. `member remove` succeeded without `--lose-mail`.
Old messages then read 500 `corrupt`, and `audit export` and `backup` failed. The removed member's disk was sound, and it would have erased that on its return.

**Cause.** Only copies of content made a dead member a last holder.

**Fix.** So does the old history, while the leader lacks it and knows of no serving member that has it.

**Beside it.** A backup at a member that lacked history broke its connection, and the command said "Peer disconnected". It now gets the documented 503.

**Test.** `members/removal_loses_old_history.py`.
