//! What a node does with its group: it proposes, and reads behind barriers.

use super::oracle::{Proposal, Stay};
use super::replica::Toy;
use super::store::Tag;
use super::{chance, pause};
use crate::error::ProposeError;
use crate::member::Process;
use crate::task::spawn;
use futures_util::FutureExt;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::timeout;

pub struct Node {
    pub process: Arc<Process>,
    pub toy: Arc<Toy>,
    pub last_proposal: Mutex<Option<(Stay, Tag)>>,
}

impl Node {
    pub fn propose(&self) -> impl Future<Output = Result<(), ProposeError>> + use<> {
        self.propose_at_least(0)
    }

    pub fn propose_at_least(&self, bytes: usize) -> impl Future<Output = Result<(), ProposeError>> + use<> {
        let (toy, stay) = (self.toy.clone(), self.toy.told.lock().stay.unwrap_or_default());
        let edition = toy.told.lock().edition;
        let (mut oracle, process) = (self.toy.oracle.lock(), self.process.clone());
        let tag = oracle.proposals.len() as Tag;
        let after = self.last_proposal.lock().replace((stay, tag)).filter(|&(then, _)| then == stay);
        oracle.proposals.push(Proposal { stay, after: after.map(|(_, tag)| tag), outcome: None, edition });
        let ((outcome, wait), session) = (oneshot::channel(), process.outbox.session());
        process.outbox.propose(
            tag,
            tag.to_le_bytes().repeat(1 + tag as usize % 5 + bytes / size_of::<Tag>()).into(),
            outcome,
        );
        wait.map(|outcome| outcome.expect("every proposal has an outcome")).inspect(move |&outcome| {
            assert!(outcome.is_ok() || session.is_none() || process.outbox.session() != session, "{tag} failed alone");
            let was_applied = toy.told.lock().tickets.remove(&tag);
            assert!(outcome.is_ok() == was_applied || outcome == Err(ProposeError::Unknown), "{tag} has {outcome:?}");
            toy.with_store(|store| toy.oracle.lock().note_outcome(store, tag, outcome));
        })
    }

    pub async fn read(&self) -> bool {
        let confirmed = self.toy.oracle.lock().confirmed();
        let has_passed = self.process.barrier().await.is_ok();
        if has_passed {
            self.toy.with_store(|store| self.toy.oracle.lock().check_barrier(store, &confirmed));
        }
        has_passed
    }

    /// As a client's read, which takes the replica as it then is. A long poll does so once there is news.
    async fn read_and_show(&self) {
        if !self.read().await {
            return;
        }
        if chance(50) {
            _ = timeout(Duration::from_secs(1), self.process.applied.subscribe().changed()).await;
        }
        let (is_right, session) =
            (self.toy.with_store(|store| store.wrong_since.is_none()), self.process.outbox.session());
        if self.process.vouch_for_reads().await.is_ok() {
            assert!(is_right, "a read shows a wrong outcome");
            assert!(session.is_some() && self.process.outbox.session() == session, "a deposed member shows a read");
        }
    }

    /// `longest_gap` is in milliseconds. With none, the load stops.
    pub async fn load(self: Arc<Self>, longest_gap: Arc<Mutex<Option<u64>>>) {
        loop {
            let gap = *longest_gap.lock();
            pause(1..=gap.unwrap_or(500)).await;
            if longest_gap.lock().is_none() {
                continue;
            }
            for _ in 0..*fastrand::choice(&[1, 1, 1, 2, 6]).unwrap() {
                spawn(self.propose().map(drop));
            }
            if chance(30) {
                let node = self.clone();
                spawn(async move { node.read_and_show().await });
            }
        }
    }
}
