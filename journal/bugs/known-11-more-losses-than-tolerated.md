# Losing more disks than the office tolerates, and shrinking onto a bad one

**Found by.** The developers (models), in 0.4: the second half by the placement simulator's seed 1114.

**How it showed.** Two of three disks are lost at once, and mail that lay on just those two is gone. Or an office goes down to one member
whose disk has failed unnoticed, and the leaving member erases the only good copies.

**Cause.** The first is what `tolerates` means. In the second, the staying member's copies counted on the strength of a read that could be
ten minutes old.

**Fix.** The second is fixed: when the copies wanted fall to one, no member's copies count until it has read them all again, and the other
goes only then. **For the first no fix is possible:** when every disk that held a body is gone, nothing in the office has it. More copies
only move the limit, and the operator chooses it with `member tolerate`. The loss is reported, as `corrupt`, and removing the dead members
now takes `--lose-mail`.

**Test.** The placement simulator no longer avoids shrinking after an unnoticed loss, and 6,000 seeds passed.
`tests/bugs/members/two_disks_of_three.py` is expected to fail, for the latest mail.

**Cost.** Going down to one member takes one more read of all its mail.

**A copy at every member would break another promise.** An independent reader (a model) proposed that, with sends refused while one is down. The office promises to go on when any one of three is lost.
Mail that it accepts then can lie only on the two that run, and so can the log's entry for it. If those two disks go, nothing has it. So three members either go on without one or outlive the loss of two,
and not both. Refusing would stop a hub at every restart and upgrade of any member, to guard against a fault that five members already outlive, with no stop. A third copy made afterwards would narrow
the time at risk for half as much disk again, and leave the loss.

**A further reader (a model), on that argument.** Does not stand, in part. It stands for mail that is accepted while a member is away, until that
member has caught up. But the test shows another case: all three are healthy again before two disks go. Fix: confirm on two copies as now, and make a
third in the background at every member that has room. Drop third copies first when room is short, and leave `tolerates` at 1. The survivor then has
the log and the bodies, and the guide already says how to go on from it. The cost is half as much disk again, and one more copy between members. No
send waits or is refused, so no promise breaks. The page's only objection is that cost. Version 0.3 kept this mail.

**The third copy is built.** With three or four members, a pass each minute gives a third copy to every blob that was there at the pass before. `tests/bugs/members/two_disks_after_third_copies.py` failed on the code before, and the placement
simulator now makes such copies too. Five members that were told to tolerate one loss make none: their operator chose speed.

We differ from the reader in two points. Mail waits a minute or two first, since most leaves within a second, and copying that would take a busy hub's link for nothing. And no copy is dropped when room is short, since to drop one is to trust
two that may not have been read for ten minutes. A member stops taking third copies at half of what its disk can hold, so they cost a sixth of it at most.

That costs up to half as much disk again for mail that waits, one more copy of it between members, and a read of the catalog each minute. What is left is mail of the last two minutes, or of a member's absence, and mail past that half.

**A later reader (a model), on the last argument.** Does not stand, in part. It stands for mail accepted while a member is away. The reason for the
two minutes is that most mail leaves within a second. But `add_third_copies` goes only by age, so it also delays mail whose recipient is known to be
away, as in the test. Fix: copy such mail at once, and start a pass when a member returns. Most of those copies would be made anyway, so the cost is
small. No send waits. That cuts the risk to the time of copying. Closing it needs confirmation on all three, which slows every send and suits only a
setting.

**That was built, and not kept.** We started a pass when a member returns, and cut the wait from a minute to 3 s. The mail of `two_disks_of_three.py` and of `k2_unread_damage_is_counted.py` then outlived their faults, in 2 runs of 2 each.
But both bugs stay, for the seconds before the copy and for a member's absence. And the tests of several losses that are within the promise put a body on two known members, by stopping the third for a moment. With a third copy
they would pass whatever the code did, or race with it, and we did not rebuild them. That is a reason of ours and no proof: the change is four lines of `repair.rs`, and would narrow both losses.

**Kept in 0.6.** The wait is 3 to 6 s, and a pass begins at once when a member returns, makes room or finds that it lacks copies. The four lines of the first try would have read the whole catalog every 3 s on a busy hub, where some
blob always lacks its third copy. So a pass now goes on from where the last one ended, and only one each minute looks at all. Copying still has a tenth of the time while there is mail. We did not measure what that costs a hub at its peak.

The tests that need a body on just two members now give the third a disk that is too full for third copies, which is also when `k2_unread_damage_is_counted.py` still loses mail. `two_disks_of_three.py` shows what is left of the first bug:
mail that came while the survivor was away. `k1_replay_frees_a_listed_block.py` was not rebuilt, and a third copy may now hide its bug. The placement simulator still plants space that is reused too early.
