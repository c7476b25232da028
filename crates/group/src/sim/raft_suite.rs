//! openraft's own suite for logs, on ours. It numbers members and terms with `u64`, so this translates each call.
//!
//! It also appends with gaps, which Raft never does. Those are filled with entries that the suite is not shown.

use super::disk::{Image, SimDisk};
use super::machine::SimMachine;
use crate::agreed::checkpoint::Checkpoint;
use crate::agreed::entry::{Ballot, Entry, Era, LogId, Membership, Payload, Term, Vote, next_index};
use crate::raft::storage::{CommitPoint, RaftLog};
use crate::raft::types::{Types, own_membership, snapshot_meta};
use crate::storage::{log::Log, segment::Segments};
use crate::task::{Runtime, simulated, spawn};
use futures_util::{Stream, TryStreamExt};
use openraft::alias::{EntryOf, LeaderIdOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::type_config::TypeConfigExt;
use openraft::{BasicNode, EntryPayload, LogState, RaftLogReader, RaftSnapshotBuilder, StorageError};
use std::collections::BTreeMap;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

openraft::declare_raft_types!(Wide: D = String, R = (), AsyncRuntime = Runtime);

const FILLER: Ballot =
    Ballot { term: Term { era: Era { rank: 0, incarnation: 0, latest_loss: None }, count: 0 }, member: u16::MAX };

fn narrow_leader(leader: LeaderIdOf<Wide>) -> Ballot {
    Ballot { term: Term { count: leader.term, ..Term::default() }, member: leader.node_id.try_into().unwrap() }
}

fn wide_leader(ballot: Ballot) -> LeaderIdOf<Wide> {
    LeaderIdOf::<Wide> { term: ballot.term.count, node_id: ballot.member.into() }
}

fn narrow_id(id: LogIdOf<Wide>) -> LogId {
    LogId { leader: narrow_leader(id.leader_id), index: id.index }
}

fn wide_id(id: impl Into<LogId>) -> LogIdOf<Wide> {
    let id = id.into();
    LogIdOf::<Wide>::new(wide_leader(id.leader), id.index)
}

fn narrow_members(id: Option<LogId>, members: &openraft::Membership<u64, BasicNode>) -> Membership {
    let voters = members.get_joint_config().iter().map(|set| set.iter().map(|&id| id as u16).collect()).collect();
    Membership { id, voters, addresses: members.nodes().map(|(&id, node)| (id as u16, node.addr.clone())).collect() }
}

fn wide_members(members: Membership) -> openraft::Membership<u64, BasicNode> {
    let voters = members.voters.iter().map(|set| set.iter().map(|&id| id.into()).collect()).collect();
    let nodes = BTreeMap::from_iter(members.addresses.into_iter().map(|(id, addr)| (id.into(), BasicNode { addr })));
    openraft::Membership::new(voters, nodes).unwrap_or_default()
}

fn wide_stored(stored: &StoredMembershipOf<Types>) -> StoredMembershipOf<Wide> {
    let members = wide_members(own_membership(None, stored.membership()));
    StoredMembershipOf::<Wide>::new(stored.log_id().map(wide_id), members)
}

fn narrow_entry(entry: EntryOf<Wide>) -> EntryOf<Types> {
    let id = narrow_id(entry.log_id);
    let payload = match entry.payload {
        EntryPayload::Membership(members) => Payload::Membership(narrow_members(Some(id), &members)),
        _ => Payload::Blank,
    };
    Entry { id, payload }.into()
}

fn wide_entries(entries: Vec<EntryOf<Types>>) -> Vec<EntryOf<Wide>> {
    let wide = |Entry { id, payload }| match payload {
        Payload::Membership(members) => (id, EntryPayload::Membership(wide_members(members))),
        _ => (id, EntryPayload::Blank),
    };
    let parts = entries.into_iter().map(Entry::from).filter(|entry| entry.id.leader != FILLER).map(wide);
    parts.map(|(id, payload)| EntryOf::<Wide> { log_id: wide_id(id), payload }).collect()
}

fn wide_snapshot(SnapshotOf::<Types, ()> { meta, snapshot }: SnapshotOf<Types, ()>) -> SnapshotOf<Wide, ()> {
    let (last_log_id, last_membership) = (meta.last_log_id.map(wide_id), wide_stored(&meta.last_membership));
    SnapshotOf::<Wide, ()> { meta: SnapshotMetaOf::<Wide> { last_log_id, last_membership }, snapshot }
}

#[derive(Clone)]
struct Widened<T>(T);

impl RaftLogReader<Wide> for Widened<RaftLog> {
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(&mut self, range: R) -> io::Result<Vec<EntryOf<Wide>>> {
        let range = (range.start_bound().cloned(), range.end_bound().cloned());
        self.0.try_get_log_entries(range).await.map(wide_entries)
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<EntryOf<Wide>>> {
        self.0.limited_get_log_entries(start, end).await.map(wide_entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Wide>>> {
        let wide = |vote: Vote| VoteOf::<Wide> { leader_id: wide_leader(vote.ballot), committed: vote.has_won };
        Ok(self.0.read_vote().await?.map(Vote::from).map(wide))
    }
}

impl RaftLogStorage<Wide> for Widened<RaftLog> {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Wide>> {
        let LogState { last_purged_log_id, last_log_id } = self.0.get_log_state().await?;
        Ok(LogState { last_purged_log_id: last_purged_log_id.map(wide_id), last_log_id: last_log_id.map(wide_id) })
    }

    async fn get_log_reader(&mut self) -> Self {
        Self(self.0.get_log_reader().await)
    }

    async fn save_vote(&mut self, vote: &VoteOf<Wide>) -> io::Result<()> {
        self.0.save_vote(&Vote { ballot: narrow_leader(vote.leader_id), has_won: vote.committed }.into()).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Wide>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Wide>> + Send,
    {
        let (mut next, mut filled) = (next_index(self.0.log.last()), Vec::new());
        for entry in entries.into_iter().map(narrow_entry) {
            let filler = |index| Entry { id: LogId { leader: FILLER, index }, payload: Payload::Blank }.into();
            filled.extend((next..entry.log_id.index).map(filler));
            next = entry.log_id.index + 1;
            filled.push(entry);
        }
        let (done, outcome) = Types::oneshot();
        spawn(async { flushed.io_completed(outcome.await.unwrap()) });
        self.0.append(filled, IOFlushed::signal(done)).await
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Wide>>) -> io::Result<()> {
        self.0.truncate_after(last.map(|id| narrow_id(id).into())).await
    }

    async fn purge(&mut self, last: LogIdOf<Wide>) -> io::Result<()> {
        self.0.purge(narrow_id(last).into()).await
    }
}

impl RaftStateMachine<Wide> for Widened<CommitPoint> {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Wide>>, StoredMembershipOf<Wide>)> {
        self.0.applied_state().await.map(|(last, members)| (last.map(wide_id), wide_stored(&members)))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Wide>>> + Unpin + Send,
    {
        self.0.apply(entries.map_ok(|(entry, _)| (narrow_entry(entry), None))).await
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        Self(self.0.get_snapshot_builder().await)
    }

    async fn install_snapshot(&mut self, point: &SnapshotMetaOf<Wide>, (): ()) -> io::Result<()> {
        let stored = &point.last_membership;
        let members = narrow_members(stored.log_id().map(narrow_id), stored.membership());
        self.0.install_snapshot(&snapshot_meta(point.last_log_id.map(narrow_id), members), ()).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Wide, ()>>> {
        Ok(self.0.get_current_snapshot().await?.map(wide_snapshot))
    }
}

impl RaftSnapshotBuilder<Wide> for Widened<CommitPoint> {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Wide, ()>> {
        self.0.build_snapshot().await.map(wide_snapshot)
    }
}

struct EmptyDisk;

impl StoreBuilder<Wide, Widened<RaftLog>, Widened<CommitPoint>> for EmptyDisk {
    async fn build(&self) -> Result<((), Widened<RaftLog>, Widened<CommitPoint>), StorageError<Wide>> {
        let (disk, machine) = (Arc::new(SimDisk::new(Image::default(), 1..=2)), Arc::new(SimMachine::new()));
        let segments = |suffix| Segments::new(disk.clone(), machine.clone(), &[1; 32], suffix);
        let log = Log::open(segments(".log"), segments(".archive"), Box::new(()), Duration::from_millis(5)).await;
        let log = RaftLog { log: Arc::new(log.unwrap()), batch_bytes: 1 << 20 };
        Ok(((), Widened(log), Widened(CommitPoint::new(&Checkpoint::default(), Default::default()))))
    }
}

#[test]
fn the_log_passes_openrafts_own_suite() {
    simulated::run(Suite::test_all(EmptyDisk)).unwrap();
}
