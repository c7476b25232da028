# A member with a slow disk

**Problem.** One member whose syncs took 200 ms cut an office from hundreds of sends a second to 10, and `doctor` was clean. An independent tester (a model) found it.

**Cause.** A writer passes over a holder that is late, but "late" is measured against that holder's own average. Within some seconds the average has learnt the slow disk, and the holder is again first choice
for every conversation that it owns. Shards moved only on queueing delay above the last minute's least, which learns it too, and never the last shard.

## Steps, each measured

Three members on one machine, four clients in closed loops, 2 KB to one office, and the leader's syncs delayed by 200 ms. The machine had a load of about 100 on 32 cores, so calm rates vary from run to run. Compare within a row. Each is one run.

| build | calm, a second | slow, clients at all members | slow, clients at the others | p50 at the slow member, and at the others |
| --- | --- | --- | --- | --- |
| before | 207 to 211 | 23, and then 10 | 10 | 402 and 408 ms |
| the slow member gives up lead, shards and copies | 290 to 326 | 53 to 60 | 503 | 183 and 8 ms |
| and gets its entries without waiting | 119 to 172 | 156 to 174 | 162 | 22 and 21 ms |

The second row shows what was missed at first. The leader sent a follower its next entries only once the last were synced, so the slow member learnt of its own clients' sends 200 ms late.
openraft lets a follower apply what the others have committed before its own sync ends, so it only had to get the entries. Only slow members are sent to in that way, since it costs more messages.

The four seconds in which the disk turned slow carried 113 a second, and the longest send took 1.03 s. Later, a send at the slow member once took 0.6 s. The guess is that its database's checkpoint holds up the applying, and that was not followed up.

## Choices

| question | taken | not taken |
| --- | --- | --- |
| What is timed | The log's own syncs. Every member does them for every entry, so one that has lost its work is still measured. | The time of puts: it mixes in distance and load, and ends once the member gets none. |
| Who knows | The leader logs the verdict, and it reaches placement with the view. | Each member by its own pulses: no entry, but three more wires through the node. |
| Stay in the view? | Yes. | Dropping it needs almost no code. But its copies would cease to count, three members would have none to spare, and its clients would get 503. |
| Recovery | 5 s at half the margin, doubled at each relapse up to 10 minutes. A disk that is slow for 2 s in each minute changes sides 9 times in an hour, and not 116. | |

**What failed.** At first a member held its median against the others' medians. When all disks turned slow at once, one was named for some seconds, and `slow_disks_cause_no_failover_and_still_allow_one` caught that.
Holding it against the others' longest was not enough: two followers pulse each other only once a second, which is as long as the verdict takes. A suspect now asks at each tick.

**Not covered.** A `bodies` or a database on another disk than the log. A majority of slow disks. A slow member that is needed, as one of three is while another is down.
