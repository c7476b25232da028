# Members and lines that half work

The group knew a dead member from a living one. Testers found those in between: a leader that can call and not be called, a line that drops only large packets, a thin line, a hung disk, a crash loop. Each kept work that it could not do, and counted as spare.

## Make it a cut

For the line that drops large packets we first planned one detector for each kind of work: starved puts give up shards, failed proposals leave the view, a leader whose appends fail steps down. Each needed its own way back, and its own place in the margin and in `/healthz`. And each would have taken a slow disk for a bad line.

Instead the pulse is made to fail too. After a failed connection it carries 9 KiB each way, so the member falls silent, and the code for a cut does the rest. Padding every pulse would take most of a line of 1 Mbit/s.

One-way faults go the same way: a pulse lists whom its member does not hear, and a quorum must hear both ways.

## The margin

The exact figure would try every set of failures against the graph of lines, and would still depend on who wins the election. We count only a set in which all hear each other, found by dropping the worst member in turn. We took that for never too high, but [the dropped member could still lead](bugs/new-leader-shuts-out-a-counted-member.md). So there is one such set for each member that could be elected, and the worst counts.

An earlier note asked why a member too full for third copies left no failure to spare. A tester found that it read `disk_full`, so the figure was true.

## Progress

A receiver already sent a sign each tick while a long frame arrived, but the caller could not tell that from the answer to its own probe. The probe now has another number, and deadlines run from the last sign. The writer and the readers of copies go by the same time.

That alone would have left a loop. A follower's proposal waits for the leader's other lines, where its own link sees nothing, and each repeat is logged again whole. So it has no deadline, and ends with the leader or the connection.

## Probation

A process that has just started does not know that it crashed, so the log keeps the record. Doubling alone would leave one member with every shard for half an hour after the network had flapped. So the wait is also at most twice the last stay.

## The sweep

`crates/group/src/sim/lines.rs` gives each member, and each line, of six layouts each of six faults. All that serve must get proposals through. It then kills what any member says can be spared, the leader first, and asks the same again. It has the log and no bodies, so hung disks and puts are left to the scripts.

Its first whole run failed in 22 of 666 cases, though every script passed. In each, a line between two followers dropped large packets and had carried none, so nobody knew, and the leader counted as spare. Each line is now tried with 9 KiB every 8 s. That goes on the log's connection, since a pulse that is late on a busy thin line would hang up every transfer. All 666 cases now pass, in 14 minutes on four threads.

## Not covered

With five members and `tolerate 1`, an owner that is cut from both holders of a message keeps its conversation. `member list` now names those lines. Nobody has run that case.
