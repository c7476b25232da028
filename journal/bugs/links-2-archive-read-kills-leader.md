# One second of read errors ended the leader while a member was away

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** One of three members was down while the log grew past 32 MiB. The leader's reads then failed for a second, and it exited
with "Raft has failed". Started again, it waited for the absent member, so the office stayed down.

**Cause.** What an absent member needs is kept in files, and read at each try to reach it. A failed read went to openraft as a storage
error, and every such error is fatal there.

**Fix.** A run that cannot be read gives no entries, and is purged at the next round, so that member gets a snapshot. Openraft sends an
empty read as a heartbeat, and purges nothing that a stream is at, so such a heartbeat is made to fail. The archive is also dropped before
Raft starts again within a process, since a start reads all over the log.

**Test.** `a_leader_that_cannot_read_the_log_for_an_absent_member_goes_on_and_gives_it_a_snapshot` in `crates/group/src/sim/scenarios.rs`,
and `tests/bugs/members/archive_read_kills_leader.py`.

**Cost.** A passing error costs that member a snapshot.

**Tried or weighed.** Retrying inside the read would hold openraft's reader, and with it the purge, for as long as a flipped bit lasts.
