//! What a node does with its group: it proposes, reads behind barriers, and fetches what its replica lacks.

use super::oracle::{Proposal, Stay};
use super::replica::{Toy, parcel_of};
use super::store::Tag;
use super::{chance, pause};
use crate::codec::{decode, encode};
use crate::error::ProposeError;
use crate::member::Process;
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request};
use crate::task::spawn;
use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::timeout;

pub struct Node {
    pub process: Arc<Process>,
    pub toy: Arc<Toy>,
    pub last_chained: Mutex<Option<(Stay, Tag)>>,
}

impl Node {
    pub fn propose(&self, is_chained: bool) -> impl Future<Output = Result<(), ProposeError>> + use<> {
        let (toy, stay) = (self.toy.clone(), self.toy.told.lock().stay.unwrap_or_default());
        let (mut oracle, mut last_chained) = (self.toy.oracle.lock(), self.last_chained.lock());
        let (tag, after) = (oracle.proposals.len() as Tag, last_chained.filter(|&(then, _)| then == stay));
        oracle.proposals.push(Proposal { stay, is_chained, after: after.map(|(_, tag)| tag), outcome: None });
        *last_chained = if is_chained { Some((stay, tag)) } else { after };
        let body = Bytes::copy_from_slice(&tag.to_le_bytes());
        let (outcome, wait) = oneshot::channel();
        self.process.outbox.propose(tag, body, parcel_of(tag), is_chained, outcome);
        wait.map(|outcome| outcome.expect("every proposal has an outcome")).inspect(move |&outcome| {
            assert!(!is_chained || outcome != Err(ProposeError::NoRoom), "{tag} is chained, and failed alone");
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

    /// `longest_gap` is in milliseconds. With none, the load stops.
    pub async fn load(self: Arc<Self>, longest_gap: Arc<Mutex<Option<u64>>>) {
        loop {
            let gap = *longest_gap.lock();
            pause(1..=gap.unwrap_or(500)).await;
            if longest_gap.lock().is_none() {
                continue;
            }
            for _ in 0..*fastrand::choice(&[1, 1, 1, 2, 6]).unwrap() {
                spawn(self.propose(chance(40)).map(drop));
            }
            if chance(30) {
                let node = self.clone();
                spawn(async move { _ = node.read().await });
            }
        }
    }

    pub async fn repair(self: Arc<Self>) {
        loop {
            pause(100..=400).await;
            let missing = self.toy.with_store(|store| store.missing.clone());
            let Some(member) = fastrand::choice(self.process.membership().addresses.into_keys()) else { continue };
            if missing.is_empty() || member == self.process.me {
                continue;
            }
            let call = self.process.peers.call(member, Lane::Ask, &Request::Ask, encode(&missing).into());
            if let Ok(Some((Reply::Done, answer))) = timeout(Duration::from_secs(1), call).await {
                let found: BTreeSet<Tag> = decode(&answer).unwrap();
                self.toy.with_store(|store| store.missing.retain(|tag| !found.contains(tag)));
            }
        }
    }
}
