//! How far this replica's outcomes are known to be a majority's.

use super::announced::Announcements;
use super::digests::RecentDigests;
use crate::agreed::checkpoint::Digest;
use crate::agreed::entry::LogId;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::sync::{Notify, watch};

#[derive(Default)]
pub struct Matching {
    pub state: Mutex<State>,
    pub announcements: Mutex<Announcements>,
    /// The end of the last batch that the replica was given.
    pub applying: watch::Sender<Option<LogId>>,
    /// The replica shows nothing beyond this entry.
    pub showing: Arc<Mutex<Option<LogId>>>,
    pub matched: watch::Sender<Option<LogId>>,
    /// Matched, or else no voter that could still contest it is left.
    pub uncontested: watch::Sender<Option<LogId>>,
    pub replicas_installed: watch::Sender<()>,
    /// Wakes those who wait to testify, in the order in which they asked.
    pub advanced: Notify,
}

#[derive(Default)]
pub struct State {
    digests: RecentDigests,
    /// Each batch's number, and its last entry.
    pub unconfirmed: VecDeque<(u64, Option<LogId>)>,
    batches: u64,
    pub dispute: Option<Dispute>,
    /// As found when the last split began.
    pub is_intact: Option<bool>,
    /// It has found itself damaged in a tie, and testifies no more.
    pub has_given_way: bool,
    pub times_outvoted: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dispute {
    /// Replicas differ, and no majority agrees.
    Split,
    Outvoted,
}

impl Matching {
    /// For a replica that has just been opened or installed.
    pub fn start_from(&self, applied: Option<LogId>, digest: Digest) {
        *self.announcements.lock() = Announcements::default();
        let mut state = self.state.lock();
        (state.digests, state.dispute, state.has_given_way) = (RecentDigests::default(), None, false);
        applied.into_iter().for_each(|entry| state.digests.push(entry, digest, 1));
        state.unconfirmed.clear();
        self.applying.send_replace(applied);
        *self.showing.lock() = applied;
        self.replicas_installed.send_replace(());
    }

    /// Returns the batch's number.
    pub fn begin_batch(&self, last: Option<LogId>) -> u64 {
        self.applying.send_replace(last);
        let mut state = self.state.lock();
        state.batches += 1;
        state.batches
    }

    /// The replica has applied none of it.
    pub fn abandon_batch(&self, applied: Option<LogId>) {
        self.applying.send_replace(applied);
        *self.showing.lock() = applied;
    }

    pub fn end_batch(&self, number: u64, digests: Vec<(LogId, Digest)>, most_kept: usize) {
        let state = &mut *self.state.lock();
        // The end of the batch before may still be being compared.
        let most_kept = most_kept + digests.len();
        digests.into_iter().for_each(|(entry, digest)| state.digests.push(entry, digest, most_kept));
        state.unconfirmed.push_back((number, *self.applying.borrow()));
    }

    pub fn matched(&self) -> Option<LogId> {
        *self.matched.borrow()
    }

    pub fn dispute(&self) -> Option<Dispute> {
        self.state.lock().dispute
    }

    pub fn is_intact(&self) -> Option<bool> {
        let state = self.state.lock();
        state.is_intact.filter(|_| state.dispute == Some(Dispute::Split))
    }

    pub fn times_outvoted(&self) -> u32 {
        self.state.lock().times_outvoted
    }

    pub fn applying(&self) -> Option<LogId> {
        *self.applying.borrow()
    }

    pub async fn has_matched(&self, entry: Option<LogId>) {
        _ = self.matched.subscribe().wait_for(|&matched| matched >= entry).await;
    }

    /// A copy of a replica is a second vote for its outcomes, so none is handed out while a voter may yet contest them.
    pub async fn is_fit_to_copy(&self) {
        let applying = self.applying();
        _ = self.uncontested.subscribe().wait_for(|&uncontested| uncontested >= applying).await;
    }

    pub fn digest_at(&self, entry: LogId) -> Option<Digest> {
        self.state.lock().digests.at(entry)
    }
}
