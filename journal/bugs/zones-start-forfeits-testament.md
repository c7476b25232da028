# A start that fails or is interrupted forfeits the testament

**Found by** an independent tester (a model).

**How it showed.** One of three members was absent, and another was restarted. If that process ended early, the next waited for the absent one, and the office stopped. Nothing was lost.

| cause | fix |
| --- | --- |
| A start took the [testament](../testament.md), and wrote its own only once it had caught up. | It passes the testament on at once, with its own name added. A sponsor remembers the last 64 processes of each member, and all since the testament's must be named in it. So an interrupted process hides no other that ran elsewhere. |
| For its first second a process did not count the absentee as silent, and so kept no testament. | Only a voter that has answered counts as heard. |
| A stop that missed its sponsor's pulse heard no majority, and erased the testament. | The last sponsors stay. |

**What failed.** The second fix was once tried alone. A taken port then still stopped the office in 8 of 10 runs beside a paused member, and in 1 of 10 beside a dead one.

**Test.** `members/interrupted_start_forfeits_restart.py`, and `every_restart_ends_while_a_minority_is_away` in `crates/group/src/sim/returns.rs`, whose starts end after up to 1.5 s. The runs with a taken port were not repeated.
