//! Cards that offices sign for themselves.

use crate::identity::Statement;
use crate::list::List;
use crate::update::Signed;
use crate::{Card, NetworkId, OfficeEntry, OfficeId, PublicKey};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Nodes compare cards by the bucket, so that their versions fit a frame however many offices have signed one.
const BUCKETS: u32 = 1024;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CardClaim {
    pub office: OfficeId,
    pub key: PublicKey,
    pub version: u32,
    pub card: Card,
}

impl Statement for CardClaim {
    const PURPOSE: &'static str = "splitmesh roster 1 card";
}

impl CardClaim {
    /// An office that was restored from a backup signs one version twice in good faith, so the hash breaks ties.
    pub fn rank(&self) -> (u32, u64) {
        (self.version, short_hash(self.hash(NetworkId([0; 32]))))
    }
}

pub(crate) fn short_hash(hash: [u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| hash[at]))
}

pub(crate) struct HeldCard {
    pub signed: Arc<Signed<CardClaim>>,
    pub rank: (u32, u64),
    /// The delegate's entry, with this card in it.
    pub entry: OfficeEntry,
}

#[derive(Clone, Default)]
pub(crate) struct Cards {
    held: BTreeMap<OfficeId, Arc<HeldCard>>,
}

impl Cards {
    pub fn get(&self, office: OfficeId) -> Option<&HeldCard> {
        self.held.get(&office).map(Arc::as_ref)
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Keeps the card if its key is the office's own.
    pub fn insert(&mut self, signed: &Arc<Signed<CardClaim>>, offices: &List<OfficeEntry>) {
        let claim = &signed.body;
        if let Some(enrolled) = offices.get(claim.office.0).filter(|entry| entry.key == claim.key && !entry.revoked) {
            let entry = OfficeEntry { card: claim.card.clone(), ..enrolled.clone() };
            self.held.insert(claim.office, Arc::new(HeldCard { signed: signed.clone(), rank: claim.rank(), entry }));
        }
    }

    /// The cards that still stand after the list of offices has changed.
    pub fn under(&self, offices: &List<OfficeEntry>) -> Self {
        let mut cards = Self::default();
        self.held.values().for_each(|held| cards.insert(&held.signed, offices));
        cards
    }

    pub fn sum(&self) -> u64 {
        self.held.values().fold(0, |sum, held| sum ^ held.rank.1)
    }

    pub fn buckets(&self) -> BTreeMap<u16, u32> {
        let mut buckets = BTreeMap::new();
        for (&office, held) in &self.held {
            *buckets.entry(bucket(office)).or_default() ^= held.rank.1 as u32;
        }
        buckets
    }

    /// Every card in a bucket that the other side sums differently.
    pub fn unlike(&self, theirs: &BTreeMap<u16, u32>) -> Vec<Arc<Signed<CardClaim>>> {
        let ours = self.buckets();
        let differing = self.held.iter().filter(|(id, _)| ours.get(&bucket(**id)) != theirs.get(&bucket(**id)));
        differing.map(|(_, held)| held.signed.clone()).collect()
    }
}

fn bucket(office: OfficeId) -> u16 {
    (office.0 % BUCKETS) as u16
}
