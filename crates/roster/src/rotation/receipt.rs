//! Relays' signatures on the revocations that they hold, which the publishing office keeps for a [`proof`](super::proof).
//!
//! A relay signs only for the delegate's key in force. So once a quorum has a rotation, no quorum signs for the old key.

use super::tree::{Hash, Tree};
use crate::keys::identity::{Signature, Statement};
use crate::list::delta::SignedDelta;
use crate::update::Kind;
use crate::voting::quorum::{Bounds, Lead, Quorum};
use crate::{Identity, NetworkId, OfficeEntry, PublicKey, Roster, Update};
use serde::{Deserialize, Serialize};
use splitmesh_flow::OperatorId;
use std::collections::BTreeMap;
use std::sync::Arc;

/// So many fit in one update, with room for a statement.
const MOST_KEPT: usize = 400;

/// Stands for all revocations and successions that a roster holds of the key in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations(pub(super) Hash);

impl Statement for (Revocations, Lead) {
    const PURPOSE: &'static str = "splitmesh roster 2 receipt";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub relay: PublicKey,
    /// Among its operator's relays, of those that showed it the same lists.
    pub lead: Lead,
    signature: Signature,
}

impl Receipt {
    /// An office gathers so many, since relays leave.
    pub const FOR_EACH_VOTE: usize = 2;

    pub fn new(relay: &Identity, network: NetworkId, held: Revocations, lead: Lead) -> Self {
        Self { relay: relay.public(), lead, signature: relay.sign(network, &(held, lead)) }
    }

    pub fn is_for(&self, network: NetworkId, held: Revocations) -> bool {
        self.relay.signed(network, &(held, self.lead), self.signature)
    }
}

/// The relays whose receipts count.
pub(super) struct Fleet {
    pub relays: BTreeMap<PublicKey, OperatorId>,
    pub jammers: usize,
}

impl Fleet {
    fn quorum(&self) -> Quorum {
        let mut sizes = BTreeMap::new();
        self.relays.values().for_each(|operator| *sizes.entry(*operator).or_default() += 1);
        let sizes = sizes.into_iter().map(|(operator, size)| (operator, Bounds::exactly(size)));
        Quorum::within(sizes.collect(), Bounds::exactly(self.jammers))
    }

    /// It checks no signature.
    pub fn has_quorum_in(&self, receipts: &[Receipt]) -> bool {
        let vote = |it: &Receipt| Some((it.relay, (*self.relays.get(&it.relay)?, it.lead)));
        let votes = BTreeMap::from_iter(receipts.iter().filter_map(vote));
        votes.len() > self.jammers && self.quorum().is_met_by(votes.into_values())
    }

    pub fn best_of(&self, mut receipts: Vec<Receipt>) -> Vec<Receipt> {
        let (quorum, mut counts) = (self.quorum(), BTreeMap::<_, usize>::new());
        receipts.sort_by_key(|it| std::cmp::Reverse(it.lead));
        let mut ranked = Vec::from_iter(receipts.into_iter().filter_map(|receipt| {
            let operator = *self.relays.get(&receipt.relay)?;
            let rank = *counts.entry(operator).and_modify(|count| *count += 1).or_default();
            (rank < Receipt::FOR_EACH_VOTE * quorum.votes_of(operator)).then_some((rank, receipt))
        }));
        ranked.sort_by_key(|(rank, _)| *rank);
        ranked.into_iter().take(MOST_KEPT).map(|(_, receipt)| receipt).collect()
    }
}

/// An office's last quorum of receipts. It holds their statements too, since a thief can push those out of the list.
#[derive(Clone, Default)]
pub(crate) struct Receipted {
    pub statements: Vec<SignedDelta<OfficeEntry>>,
    pub(super) receipts: Option<(Revocations, Vec<Receipt>)>,
}

impl Receipted {
    /// For the office's own file.
    pub fn notes(&self) -> impl Iterator<Item = Kind> {
        let receipts = self.receipts.clone().map(|(held, receipts)| Kind::Receipts(held, receipts));
        self.statements.iter().cloned().map(Kind::Receipted).chain(receipts)
    }
}

impl Roster {
    pub(super) fn tree_of(&self, statements: &[SignedDelta<OfficeEntry>]) -> Tree {
        Tree::new(statements.iter().map(|signed| signed.body.hash(self.network)).collect())
    }

    /// `None` if there are none. It hashes them all.
    pub fn revocations(&self) -> Option<Revocations> {
        self.tree_of(&self.offices.revocations()).root().map(Revocations)
    }

    pub(super) fn fleet(&self) -> Fleet {
        let relays = self.relays().map(|(slot, relay)| (relay.key, slot.operator)).collect();
        Fleet { relays, jammers: self.rules.policy.jammers.into() }
    }

    pub fn kept_receipts(&self, held: Revocations) -> &[Receipt] {
        self.receipted.receipts.as_ref().filter(|(of, _)| *of == held).map_or(&[], |(_, kept)| kept)
    }

    /// Of the present relays.
    pub fn has_quorum_in(&self, receipts: &[Receipt]) -> bool {
        self.fleet().has_quorum_in(receipts)
    }

    /// Takes checked receipts for the present [`Self::revocations`], if they make a quorum and any is new. Returns the note to save.
    pub fn keep_receipts(&mut self, held: Revocations, receipts: Vec<Receipt>) -> Option<Update> {
        let (fleet, earlier) = (self.fleet(), self.kept_receipts(held));
        let mut kept = fleet.has_quorum_in(&receipts).then(|| fleet.best_of(receipts))?;
        if kept.iter().all(|it| earlier.contains(it)) {
            return None;
        }
        // A pin lists the relays of the root's file, which may have left since.
        kept.extend(earlier.iter().filter(|it| !fleet.relays.contains_key(&it.relay)).cloned());
        kept.truncate(MOST_KEPT);
        let note = Update::new(Kind::Receipts(held, kept));
        self.admit(&note);
        Some(note)
    }

    pub(crate) fn admit_receipts(&mut self, held: Revocations, receipts: &[Receipt]) {
        // A file has their statements just before them.
        let is_from_file = self.tree_of(&self.receipted.statements).root() == Some(held.0);
        let statements = if is_from_file { self.receipted.statements.clone() } else { self.offices.revocations() };
        self.receipted = Arc::new(Receipted { statements, receipts: Some((held, receipts.to_vec())) });
    }
}
