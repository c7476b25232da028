# A start that fails or is interrupted forfeits the testament

**Found by** an independent tester (a model).

**How it shows.** One of three members is absent, and another is restarted. If that process ends early, the next waits for the absent one, and the office stops. Nothing is lost. Start or `replace` the absent member.

| the first process | cause |
| --- | --- |
| Is stopped before it has caught up | A start takes the [testament](../testament.md), and writes its own only once it has caught up. |
| Exits since its API's port is taken, or is killed as soon as it serves | Not found. Beside a paused member it showed in 10 of 10 runs side by side, and in neither of two earlier ones. |

**Open.** Passing the inherited testament on unchecked is unsafe: a sponsor remembers only one predecessor, so the interrupted process would hide another that ran elsewhere. Sponsors could instead remember the last process that they let start.

**What failed.** The guess for the second row was that the absentee did not yet count as silent. With a voter that was never met counted as absent, a taken port still stopped the office in 8 of 10 runs beside a paused member, and in 1 of 10 beside a dead one. That change was dropped.
The next guess is that `answering_voters` misses the sponsor, so that the stop erases the testament.

**Test.** `members/interrupted_start_forfeits_restart.py`, expected to fail, for the first row.
