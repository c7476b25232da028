# The log under an office's members

[members.md](members.md) has how an office uses it, and [docs/internals/replication.md](../docs/internals/replication.md) what it does today.

## The problem

With three members, losing any one with its disk must lose nothing. Raft assumes that a disk never goes back. Prototypes on openraft and raft-rs both
silently lost a confirmed write when it was on A and B, A was down, and B returned on an old disk. A start rule (poll every voter, take the longest log
as a floor) had held for 13,000 seeds, but without content, snapshots or changes of members. This crate adds those, and the rule needed more.

## Where a new incarnation lives

When a majority has restarted, every copy of a confirmed entry may be gone, and peers must see a new incarnation.

| option | verdict |
| --- | --- |
| The member in doubt proposes an entry, and takes no parcel until it is logged. The first plan. | A survivor can be elected with that member's vote, and log other entries first, under the old incarnation. |
| Votes and appends carry a flag of doubt, and a leader that has seen one logs the entry first. | The flag must spread, outlive restarts and be cleared. With five members, a leader that died early could leave a successor that had never seen it. |
| **The incarnation leads Raft's term.** The member in doubt votes for itself in a new *era*. | Raft already stores, spreads and orders terms. Any leader that needs this vote is in the new era from its first entry. Chosen. |

The first two were rejected on paper. The third also makes log ids unique across lost histories, without which a disk from such a history would match the log
while holding other entries. An era's rank is at least the Unix time, so that an era which every disk has forgotten still ranks lower.

A node restarts when its incarnation changes, and restarts are what change it, so the two could chase each other. An era therefore lists the processes that its drawer
polled, and those do not count towards the next one.

## What Raft is not asked to do

- **Apply.** Its state machine only notes the commit point. A replica with a full disk would otherwise hold up its snapshots. A snapshot is pulled straight into the replica,
  and Raft is then told a position.
- **Keep time.** Its timers read the clock, so a process that wakes from a stall finds its leader long overdue. Ours count ticks.
- **Store who won.** Only the ballot is synced, which takes two syncs out of a failover. No read relies on a lease.

Exact replay was thought to need `tokio_unstable`. The simulator needed its own scheduler anyway, to pause and kill a process's tasks. That sorts each round of wake-ups
before shuffling it, so tokio's own randomness has no effect.

## What the simulator found

Four tests on real sockets passed at their first run. Some 50,000 seeds then found these, the first in 2% of seeds and most in fewer than one in a thousand.

| what happened | cause | cure |
| --- | --- | --- |
| A full spool drained at one parcel a second. | It took only the parcel that the log needed next, and proposers backed off. | Only a replica that is behind pushes back. |
| No member could campaign. | A replica had a snapshot, and so set the floor, but the leader died before telling Raft. | Raft starts again from the replica. |
| **Two replicas differed.** | After a majority was lost, a snapshot from the old era landed on a member that then led the new one. | The applier checks that the log holds what it last applied. |
| **An incarnation's history forked.** | A new era's leader commits the old era's uncommitted tail, which may differ from what was confirmed and lost. | That cannot be known, so a process stops serving as soon as it hears of a new era. The check now holds only serving processes to this. |
| Raft applied past the end of its log. | It remembered a commit index from a heartbeat, for entries that were then lost everywhere. | It is never told of a commit that it does not hold. |
| Two members restarted each other for ever. | With the third declared dead, either one's restart made a majority, and the operator's command was too slow to get between. | The leader removes a declared member by itself. |
| An empty member waited a minute for a dead leader's snapshot. | It knew no membership, so it watched nobody. | The transfer has its own pulse. |
| A member that had missed some parcels left the view. | It gave up after one failed call. It also waited 0.1 s for each batch, and lost the race with erasure. | A second round, and no wait while behind. |
| With syncs of 0.3 to 0.9 s, new leaders were deposed. | A heartbeat's answer can wait for the follower's own disk, and the leader sends no other meanwhile. | That time is not silence. Such a failover now takes 3.4 to 6.0 s, over 60 seeds. |
| A flipped bit spliced two histories in one log. | It hid a truncation. | Each record names the entry before it. |

One failure was the simulator's own: a sync of 12 s outlived the fault that had slowed it.

Seeds 100,000 to 199,999 then ran on 7f73fa0. None broke a promise of safety, and 99,996 passed.

- 175381 waited a minute for a snapshot from a machine that had been swapped. A transfer now ends when its source's process changes.
- 163398 read from a member that the simulator was about to restart. It no longer counts such a member as serving.
- Two never ended, and the run did not say which. Their tasks kept running, so the final write, which has no deadline, probably waited on a process that had been restarted in the same way. That is not confirmed.

After those cures and back-pressure, seeds 210,000 to 219,999 passed on a5272c8. So did seeds 1,000,000 to 1,099,999 on b78f718, with 23 million proposals confirmed. None failed to end.

To see what the 300 seeds of `cargo test` can catch, four more bugs were put in by hand:

| bug | seeds that failed |
| --- | --- |
| A barrier that asks nobody | 207 |
| No new era | 16 |
| Polling a majority, and not all | 2 |
| Acknowledging an append before its sync | 1 |

The last two are thin.

## Order, and a full disk

Strict order deadlocked: a key that waited for room held up the deletions that would have made it. A second sequence for urgent entries would have needed rules between the two.
Instead a chained proposal that finds no room is withdrawn, with those behind it, and proposed again later under a new number.

## A member that cannot keep up

On separate machines past their limit, a member left the view and came back again and again, holding up to 1.5 GB. Proposers were paced only by what a member had not yet *synced*,
so a slow replica just fell behind. It now answers a parcel late while it has two windows to apply, which fills the proposers' windows. The price is that one slow
member slows all, for up to 5 s if it has hung. A member also fetched parcels that were still queued on a full link, which doubled the queue. It now waits while earlier ones keep arriving.
The first cure is shown in the simulator, and the second is reasoned. Neither was measured on those machines.

## Speed

All on a machine that others kept at a load of 40 to 90, so only large differences count. Three members, parcels of 85 KB, one run for each figure.

| change | before | after |
| --- | --- | --- |
| Dropping the spool's pages after each sync. Clearing fresh pages had been 39% of the profile. At 3,000 a second, twice. | median 303 and 894 ms | 24 and 34 ms |
| One thread in place of four (283e6e1 has four). At 500 a second. | 0.62 cores a member | 0.49 |
| The same, at 3,000 a second. | 0.91 cores, p99 66 ms | 0.82 cores, p99 84 ms |
| Rounds of the log at least 1 ms apart, and 4 ms. At 500 a second. | 0.49 cores, median 3.6 ms | 0.51 and 5.0 ms; 0.44 and 7.1 ms |

The guess was that encryption and copies would bind. They are under a tenth. A lone proposal costs 6 syncs and 16 writes to sockets over three members, and the rest is flat.
Rounds gain little here. They are kept, at 2 ms, because each also costs every member's store a commit, which this benchmark leaves out. That gain was not measured.

Not tried: direct I/O, log files of a fixed size, and dropping the separate notice of a commit. An idle member wakes 30 times a second, which is the price of finding a death within 1.2 s.

## Not built

Forcing a survivor to go on alone when a majority is gone. It would be a few lines, since a new era already fences the rest. But `remove` on the wrong side of a partition would then make two offices.
