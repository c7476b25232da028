# Members replayed the last entries of 0.4 by the rules of 0.5

**Found by.** An independent tester (a model).

**How it showed.** A member that was stopped before the others replayed the cancel of held mail for a revoked office. Its database differed, and it copied it afresh. With another member's disk lost too, the office stopped for 12 s.
By reading, a power cut at most members just before the upgrade would have made that the majority's outcome: mail that had failed with `maybe_delivered` would read `overdue` again.

**Cause.** Only sends and cancels of 0.4 kept their rules. 0.5 also changed what a withdrawal and a verdict come to, and when a parcel is taken, and left those in their places in the log's encoding.

**Fix.** Those places keep the rules of 0.4, as `WithdrawAtOnce`, `SettleAtOnce` and `CommandsAtOnce`. Today's commands have new ones.

**Test.** `tests/bugs/upgrades/replay_of_04_changes_a_failure.py` failed on the code before. It covers the verdict. The withdrawal and the parcel were found by comparing the two versions' code, and have no test.

**Cost.** Three variants that only an upgrade reads.

**Not covered.** 0.4 remembered only 32 runs of a channel's lost messages, and 0.5 remembers more. A member that replays a 33rd differs, and copies its database. No answer becomes untrue by that.

**What we got wrong.** We first left it, since the script needed a power cut at most members. One member that is stopped early shows the same.

**Weighed.** Members of 0.3 refuse an upgrade with entries unapplied. Doing so here would stop every upgrade after a kill, and the way out of that refusal can itself lose mail.
