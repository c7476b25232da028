# Old disks found no office, and every restart ends

**Problem.** Disks from before a growth agreed with each other, and drew an era of their own. Only a lone member waited for those that it might have forgotten.

| option | verdict |
| --- | --- |
| Wait for every address in `peers` that no membership has | Not tried. A member that was down during a removal would wait for the removed one for ever. |
| List the ids in `member.toml`, and wait for those at or above every disk's next id | Taken. Ids only rise, so a forgotten member differs from a removed one. `member remove` gives one up. |
| Count a member that calls in the same way, and wait for calls when all have just started | Taken too, since a whole folder can be old. It replaces the lone member's own wait. |

**Sweep.** `crates/group/src/sim/returns.rs` runs the group's own code in simulated time, not the real program in lockstep. It has 12 layouts of one to six members. 378 cases bring back the disks of each earlier size, and 234 restart members in turn while others are away. The order of return is drawn from each case's seed. CI runs one case in 13.

    cargo test -p splitmesh-group --lib whole_sweep -- --ignored

| code | old disks that fail | restarts that fail |
| --- | --- | --- |
| Before, one case in four | 40 of 95 | 16 of 59 |
| First fix | 6 of 378 | 1 of 234 |
| Now | 0 of 378 | 0 of 234 |

**Wrong guess.** I took the first of those six for a call that came late, and lengthened the wait from 2.6 to 3.6 s, which is what a follower's next pulse and its time-out add up to. It failed still. One member had heard the newcomer and drawn the era. The others saw that they had witnessed it, were no longer in doubt, and went on with a floor from the old disks alone. Now witnesses must hear everybody too.

**Restarts.** Members that a new incarnation restarts were each other's sponsors. Letting every testament carry its member's standing would trust two folders that had both run elsewhere meanwhile. So it is handed on only within one process of the system, where nothing can have run in between. At first such a member still asked its sponsors. The sweep stopped one of those at that moment, so it now asks none.

**Costs.** A start of all members together takes 3.6 s longer, and an upgrade waits so twice. A lone member's start takes 1 s longer. `member.toml` gains `members`, which it has from the first time that this version serves.

**Not covered.** If most of a former membership return with `member.toml` as old as their disks, and no later member can call them, nothing that they have tells them of the growth. They serve alone.
