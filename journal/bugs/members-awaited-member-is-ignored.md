# Old disks wait for an added member, and then ignore it

**Found by** an independent tester (a model). It is open.

**Promise.** `docs/members.md`: disks from before a growth wait for the members that were added. `member list` says that such a member "has later mail. Start it". `docs/internals/replication.md`: "The voters copy a learner that is ahead of them", and a member with entries that the group has lost "refuses to run".

**How it shows.** Three stopped members' disks are copied. They start, a fourth is added, and it accepts a note. The three return on the copies, and the fourth starts too. The three serve alone, and the note gives 404. The fourth stays cut off, and neither exits nor gives advice. `member list` and `doctor` say "3 of 3 members serving". The log does warn of `store_rolled_back`. Version 0.6 also serves alone.

**Cause.** `learner_ahead` in `start/rule.rs` takes a learner only if it is in the era of the voters' last entries. Every start of the whole office draws an era, so that never holds for copies of a stopped office. The new leader's membership lacks the fourth, so it never hears of the fork.

**A fix to try.** Copy the learner also if its history passes through the voters' last entry, which its list of eras could show. Otherwise have it refuse to run, and name it in `member list`.

**Test.** `members/awaited_member_returns_and_is_ignored.py`.
