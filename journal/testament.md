# A restart while a voter is absent, and a learner that has the only log

## The restart

**Problem.** With one of three members down, another that restarted waited for it, and the office stopped. [Its page](bugs/known-41-restart-waits-for-a-dead-member.md) refutes each fix that keeps its proof on the disk or rests on a clock.
A [reader](fault-model.md) then proposed memory that outlasts the process and not the boot.

**Built.** The *testament* has the process's id, its highest vote and the end of its log. It is written after each sync and before the answer. A start whose log reaches it has broken no promise, which is all that Raft asks.

The proposal as it stood had three holes:

| run | closed by |
| --- | --- |
| B is stopped, and its virtual machine is saved with its memory. B starts on C's word while A is cut off, and they confirm mail. C dies, the machine is put back, and B starts on A's word with a testament that matches its disk. | The testament names its *sponsors*, the voters that it heard, and the next start needs them all. Both starts then need the same member, which remembers the first. |
| B's folder runs on another machine for a while, and then the first machine starts again with its old folder. | The same: a sponsor says which process of B it knew last, and that must be the testament's. |
| B is only paused, and a copy of it starts on the same machine. | The file is locked while its process lives. |

What is left is a machine that is put back with its process still running, and a sponsor that an operator has wrongly declared dead. A paused member had both before.

| option | verdict |
| --- | --- |
| Keep it always | No gain: with all voters as sponsors it is the old rule. It is kept only while one is absent, so the calm path takes one more lock and no write. |
| `/run`, through systemd | Needs a unit's settings, and is missing for anyone else. `/dev/shm` needs none. It is used only if it is a tmpfs, and only a file of this user. |

**Still waits.** A reboot or a new container, where the page's argument stands: the two runs have the same bytes everywhere. A member that ended before it knew of the absentee, and two that are down at once. Those two could be served by dropping the sponsors, at the price of the first hole.
Four, six and seven members with one dead need no testament: `tests/bugs/members/*_reboot_in_turn.py` reboot the others under load.

**Found on the way.** A stopping member now asks who answers, to name its sponsors. That moved the simulator's timing, and one seed of six members that stop together lost its clean end. The leader had handed over on a pulse from before the others began to stop,
or so its log suggests: it led on, and waited. It now chooses among those that have just answered.

## The learner

**Problem.** In seed 1000008538 the voters were 1, 2 and 3. Two had empty disks, and the third had one from when it was a learner. So none campaigned, and member 0, which had the log, was a learner.
With old disks in place of empty ones they did elect one of themselves, and the learner exited with the only copy of the later mail.

| option | verdict |
| --- | --- |
| The learner makes itself the voter | It would write a membership that no majority has agreed to, and two learners could both do so. |
| The voters copy the learner's replica before Raft starts | Taken, in about 25 lines. To Raft it is only a newer disk, and the election is the usual one, in a new incarnation. |

It is done only where all voters' logs end in the learner's own era, below what it has applied. Their history is then a part of its history, so the copy erases nothing. What the learner had logged and not applied is lost, as are bodies that only the voters held.
