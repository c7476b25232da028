# While one of three members is down, another that restarts stops the office

**Found by.** The developers (models), who chose the start rule in 0.3.

**How it showed.** Two of three members run, and accept no mail until the third returns or is removed.

**Cause.** A member that starts serves nothing until it has heard from every other voter.

**Fix.** **None is possible while a member's disk may be an old copy.** Let C be down, A run, and B have just started. In one run nothing has happened
since B's disk was last written. In another, A was cut off for a moment, B and C confirmed a message, and then C stopped and B's disk was rolled
back. A and B hold the same bytes in both, and see the same silence from C. If they serve in the first they serve in the second, where they
forget accepted mail after only one disk has failed, which the office promises to outlive. A mark of a clean stop does not help, since a snapshot brings
that back too. Only C, or the operator's word that C is gone, tells the runs apart. A fourth member avoids the wait, since it takes C's place.

**What this leaves standing.** A can sometimes tell: if it has itself led, or followed B, without a break since C fell silent, and it remembers
B's last process, then nothing was confirmed without it. That would cover a planned restart of B. It needs a lease that bounds when B and C could
have elected another leader, so it would rest mail on clocks where nothing else does. We have not tried it.

**Test.** `tests/bugs/members/restart_waits_for_dead_member.py` passes since 0.6, by [a testament in memory](../testament.md). What follows is the argument as it stood before, and still holds for a reboot.

**Cost.** None.

**A token at a clean stop does not help.** An independent reader (a model) proposed that B give A its final log, its vote and a token for one use. But B can run again without A's hearing of it.
Say that A is cut off just after, and the operator, who sees a dead member, replaces it as the guide says. B starts, and B and C confirm mail. Then C stops, B's disk goes back to its clean stop, and the cut heals.
A holds the unused token, and B shows it: both have the very bytes of a planned restart. They would serve as a majority, without mail that the office confirmed, after one disk has failed.
Today they wait for C, which tells them. So the token buys a shorter stop, which the operator can end with one command, at the price of the promise that accepted mail outlives the loss of any one disk.

**A further reader (a model), on that argument.** Does not stand. The two runs look alike only because A and B record nothing when C falls silent.
Fix: while both run, they commit a change that makes C a learner, and leaves A and B as the only voters. They do so after a short silence, or at once
when B is told to stop. Every later quorum then includes A, so nothing can be confirmed without A's knowing. B restarts, hears from the only other
voter, catches up, and serves. C becomes a voter again once it has caught up. This is the step that a fourth member already causes, and it needs no
clock. The answer to the token fails here: B and C cannot replace A, since they are no majority of those voters. The cost: if A or B is lost for good
before C votes again, `replace` does not work, and the operator must use the guide's way for a lost majority. That is a second fault. Mail still lies
on two disks, so P97 holds. The wait remains if B crashes before the change is committed, or if both restart.

**Two voters would make a tolerated loss stop the office.** The reader's step is safe for the mail, and we did not take it, since it breaks the promise that the office goes on when any one of three is lost. A and B cannot tell a dead C from one that
is paused or cut off. Let C be cut off for a while, and lose its vote. Then B is lost with its disk, and the cut heals. Today A and C are a majority: they go on at once, with nobody there. With the step, A has no majority, and C cannot get its vote back,
since that takes an entry which B must sync. `replace` and `remove` take one too. So one lost machine, with the other two running, stops the office until somebody rebuilds B's folder from a `member.toml` that was on the lost disk.

Taking the step only when B is told to stop does not help: a machine that is shut down for repair, and stays down, gives the same run. Nor can A take the step back alone, since C and a restarted B might then confirm without it,
which is the run that the wait is for. So the choice is between two stops. Today's needs a member that is really down, names it, and ends with one command. The other would need only a passing cut, and has no command.

**A later reader (a model), on the last argument.** Does not stand, in part. Two voters are worse, but they are not the only choice. The token's
counterexample needs B to confirm mail without A while A still honours the token. Fix: A takes B's final log, keeps the token in memory, and honours
it for two minutes. A starting member acts on `replace` or `remove` only after running three minutes. The token has then lapsed, and all three keep
their votes. The cost: those commands can take three minutes more, and safety in that run rests on A's clock not freezing. If that is unacceptable,
the argument stands. Crashes and long stops still wait.

**A token that lapses was not built.** A's clock does freeze when its virtual machine is suspended, and that is just when an operator would replace it. A then wakes with a token that it takes for fresh, and the run above loses confirmed mail.
A pause may cost time, but never an answer, so the wait stays.
