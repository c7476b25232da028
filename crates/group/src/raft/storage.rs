//! Raft's log and state machine.
//!
//! The state machine only notes how far the log is committed. The replica follows on a task of its own, so that a
//! slow one never holds up Raft, and a snapshot is to Raft no more than a position.

use super::types::{Types, snapshot_meta};
use crate::agreed::checkpoint::Checkpoint;
use crate::agreed::entry::{Ballot, LogId, next_index};
use crate::storage::log::Log;
use futures_util::{Stream, TryStreamExt};
use openraft::alias::{EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::{EntryPayload, LogState, RaftLogReader, RaftSnapshotBuilder};
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use tokio::sync::watch;

#[derive(Clone)]
pub struct RaftLog {
    pub log: Arc<Log>,
    pub batch_bytes: usize,
}

impl RaftLogReader<Types> for RaftLog {
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(&mut self, range: R) -> io::Result<Vec<EntryOf<Types>>> {
        let start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&before) => before + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&last) => last + 1,
            Bound::Excluded(&end) => end,
            Bound::Unbounded => u64::MAX,
        };
        let (mut entries, mut next) = (Vec::new(), start.max(next_index(self.log.purged())));
        loop {
            let more = self.log.fetch(next..end, usize::MAX).await?;
            let Some(last) = more.last() else { return Ok(entries) };
            next = last.id.index + 1;
            entries.extend(more.into_iter().map(EntryOf::<Types>::from));
        }
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<EntryOf<Types>>> {
        Ok(self.log.fetch(start..end, self.batch_bytes).await?.into_iter().map(Into::into).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(Some(self.log.vote().into()))
    }
}

impl RaftLogStorage<Types> for RaftLog {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState {
            last_purged_log_id: self.log.purged().map(Into::into),
            last_log_id: self.log.last().map(Into::into),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        self.log.save_vote((*vote).into()).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
    {
        self.log.append(entries.into_iter().map(Into::into));
        let (synced, last, testament) = (self.log.synced.clone(), self.log.last(), self.log.testament.clone());
        self.log.when_synced(move || {
            testament.lock().promise(Ballot::default(), last);
            synced.send_replace(last);
            flushed.io_completed(Ok(()));
        });
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        self.log.truncate(next_index(last.map(Into::into)));
        Ok(())
    }

    async fn purge(&mut self, last: LogIdOf<Types>) -> io::Result<()> {
        self.log.purge(last.into());
        Ok(())
    }
}

#[derive(Clone)]
pub struct CommitPoint {
    point: SnapshotMetaOf<Types>,
    committed: watch::Sender<Option<LogId>>,
}

impl CommitPoint {
    pub fn new(applied: &Checkpoint, committed: watch::Sender<Option<LogId>>) -> Self {
        committed.send_replace(applied.applied);
        Self { point: snapshot_meta(applied.applied, applied.membership.clone()), committed }
    }

    fn publish(&self) {
        // A follower may know more than Raft does.
        self.committed.send_modify(|committed| *committed = self.point.last_log_id.map(Into::into).max(*committed));
    }
}

impl RaftStateMachine<Types> for CommitPoint {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok((self.point.last_log_id, self.point.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.point.last_log_id = Some(entry.log_id);
            if let EntryPayload::Membership(membership) = entry.payload {
                self.point.last_membership = StoredMembershipOf::<Types>::new(Some(entry.log_id), membership);
            }
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        self.publish();
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, point: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        self.point = point.clone();
        self.publish();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        Ok(Some(self.build_snapshot().await?).filter(|snapshot| snapshot.meta.last_log_id.is_some()))
    }
}

impl RaftSnapshotBuilder<Types> for CommitPoint {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        Ok(SnapshotOf::<Types, ()> { meta: self.point.clone(), snapshot: () })
    }
}
