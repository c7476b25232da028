# Old disks wait for an added member, and then ignore it

**Found by** an independent tester (a model).

**Promise.** `docs/members.md`: disks from before a growth wait for the members that were added. `member list` says that such a member "has later mail. Start it". `docs/internals/replication.md`: "The voters copy a learner that is ahead of them", and a member with entries that the group has lost "refuses to run".

**How it shows.** Three stopped members' disks are copied. They start, a fourth is added, and it accepts a note. The three return on the copies, and the fourth starts too. The three serve alone, and the note gives 404. The fourth stays cut off, and neither exits nor gives advice. `member list` and `doctor` say "3 of 3 members serving". The log does warn of `store_rolled_back`. Version 0.6 also serves alone.

**Cause.** `learner_ahead` in `start/rule.rs` takes a learner only if it is in the era of the voters' last entries. Every start of the whole office draws an era, so that never holds for copies of a stopped office. The new leader's membership lacks the fourth, so it never hears of the fork.

**Fix.** The checkpoint keeps the last entry of each of its last 16 eras, and the voters copy a learner if each of their logs ends within one of those. The list of eras alone, which the tester suggested, is not enough: a history can pass through an era and yet lack its end, and the copy would then erase confirmed mail.

**Test.** `members/awaited_member_returns_and_is_ignored.py`. `a_learner_of_a_later_era_is_copied_only_if_it_has_all_that_the_voters_have`.

**Cost.** Eras that ended under 0.6 have no recorded end. A later member whose history has truly forked still stays cut off, and only `member list` in its own folder says why.
