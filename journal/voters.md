# Voters, failover and the log's own speed

This replaces what [group.md](group.md) says of the spool, of members that cannot keep up, and of speed. [members-scale.md](members-scale.md) has the runs with mail.

## The problem

In 0.3 every member voted, and every body passed through the log's spool. A commit was four flushes in series, and a sixth member made the office slower. A dead leader cost 3.6 to 4.4 s.
Once [bodies left the log](copies.md), what remained was to keep the log's cost flat as members are added.

## Three or five voters

The office has twice as many voters as the losses it tolerates, and one more. More would make every commit wait for more disks, and protect entries whose bodies are already gone.
A learner takes the place of a voter that has been away for 1 s. Otherwise twelve members would stop at their second loss, however long after the first.

That broke the start rule. Voters on old disks can have forgotten that a learner was promoted, and then form a second majority. So when most voters are fresh, every learner must answer too.
The price is that a member that was added and never started blocks such a start, until it is removed. Waiting for learners at every start was rejected: with 16 members one is too often down.

## An old disk that served alone

A founder's disk from before the others joined says that it is the only voter. It served alone, and the others, who then held "lost" entries, were told to erase themselves.
`member.toml`, which lies outside `data`, now records that there is company, and the advice is to erase nothing.

That was not the whole kind. One seed in 100,200 rolled back the whole folder. The founder heard the others and waited, rightly. They then fell silent, it polled afresh, saw only its own answer, and forked the history.
A poll now remembers the latest membership that any earlier poll told of. The 7,700 seeds run before had not found it.

A whole folder from before the others, `member.toml` included, has nothing on it that tells it from a group of one. It waited 0.4 s for a call, but a dial that began while its machine was down hangs for up to 2 s, so it now waits 2.6 s.
That covers others that run and can reach it. If they cannot, it is the same as a restored backup that is started beside its office, and no rule on that machine can tell.

Three more of those seeds failed, with nothing lost. One was the simulator's own race. In two, an `add` that was repeated after a `remove` of the half-added member had timed out gave a folder for that same member, which was then removed. Making `add` wait for a member that is declared dead mended neither: the log had lost the first `add`, so its id was handed out afresh while the declaration still stood. `add` now also passes over such an id.

Other faults that the simulator found on the way: a wait for a learner that a truncated entry had named, a founding that was forgotten before its sync, and a removal that was confirmed before it was durable.

## Failover

A killed process's machine closes its connections at once, and 0.3 waited out 1 s of silence all the same. A closed connection alone proves nothing, since a firewall can reset one. So the member is dialled again, and a refusal is its death.

| | before | after |
| --- | --- | --- |
| killed member out of the view, simulated | 1.12 s | under 0.2 s |
| the same on real sockets | 1.0 to 1.2 s | 57 ms |
| longest wait to `accepted`, six members on one machine at 120 a second: killed, silent | | 77 ms, 1,278 ms |

A leader that is paused again and again is a silent death each time. With three members and no load, accepts resumed in 0.88 to 0.93 s, and it served again 0.08 s after it woke. A pause under overload was not tried.

[failover.md](failover.md) has the runs under load.

## Lag

0.3 dropped a member that was 5 s behind. Under load that hands its work to others who are nearly as far behind. A member now stays while it makes progress.
The log that it lacks moves from memory to an archive on disk, which also lets a long snapshot finish: before, the log was purged past the snapshot, and the copy began again.

A slow member then kept its full share, and held back the mail of its shards. So a strained member passes on one shard a second, and only to one that has been calm for 3 s. When all are strained nothing moves. Its gain by itself is unmeasured.

## Flushes and rounds

On the test machines, an append and sync took 1.2 to 2.9 ms, and an overwrite and sync 0.3 to 0.7 ms, since the file's size need not be journalled. The log's files are therefore zeroed ahead.

Three ways to start a round of replication, as the median in ms at 8,000 entries a second. All members shared one busy machine, so only large differences count.

| | 3 members | 12 members |
| --- | --- | --- |
| at once, for every entry | 7.7 | 37.6 |
| on a timer of 2 ms | 10.1 | 29.4 |
| **when the last round ends** | 5.8 | 16.0 |

The last needs no setting, and adds no wait when idle. With mail on three machines, the timer read 1,396 a second against 1,670, in one run each.

The log has its own connections and thread, and bodies have others. A heartbeat behind megabytes of bodies looks like silence.
