//! What offices sign for themselves: of each kind of claim, the roster keeps an office's highest.
//!
//! Its `profile` speaks of its store, and `mailboxes` says which office holds its mail.

pub mod mailboxes;
pub mod profile;

use crate::keys::identity::{Statement, short_hash};
use crate::keys::signed::Signed;
use crate::list::view::View;
use crate::{Applied, Card, Error, NetworkId, OfficeEntry, OfficeId, PublicKey, Signer};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Nodes compare claims by the bucket, so that their versions fit a frame however many offices have signed one.
const BUCKETS: u32 = 1024;

/// For each bucket that holds a claim, the sum of its claims' hashes.
pub(crate) type Buckets = BTreeMap<u16, u32>;

pub(crate) trait Content: Serialize {
    const PURPOSE: &'static str;
    /// Of two claims by one key, the higher stands.
    type Rank: Ord;
    /// What readers of the roster are given.
    type View;

    fn validate(&self) -> Result<(), Error>;
    fn rank(&self, version: u32) -> Result<Self::Rank, Error>;
    fn view(&self, enrolled: &OfficeEntry) -> Result<Self::View, Error>;
}

impl Content for Card {
    const PURPOSE: &'static str = "splitmesh roster 1 card";
    type Rank = u32;
    /// The delegate's entry, with this card in it.
    type View = OfficeEntry;

    fn validate(&self) -> Result<(), Error> {
        Card::validate(self)
    }

    fn rank(&self, version: u32) -> Result<u32, Error> {
        Ok(version)
    }

    fn view(&self, enrolled: &OfficeEntry) -> Result<OfficeEntry, Error> {
        // The site decides whose bulletins it gets, so only the delegate gives it.
        Ok(OfficeEntry { card: Card { site: enrolled.card.site.clone(), ..self.clone() }, ..enrolled.clone() })
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim<T> {
    pub office: OfficeId,
    pub key: PublicKey,
    pub version: u32,
    pub content: T,
}

pub(crate) type SignedClaim<T> = Arc<Signed<Claim<T>>>;

impl<T: Content> Statement for Claim<T> {
    const PURPOSE: &'static str = T::PURPOSE;
}

impl<T: Content> Claim<T> {
    /// An office that was restored from a backup signs one version twice in good faith, so the hash breaks ties.
    fn rank(&self) -> Result<(T::Rank, u64), Error> {
        Ok((self.content.rank(self.version)?, short_hash(self.hash(NetworkId([0; 32])))))
    }
}

pub(crate) struct Held<T: Content> {
    pub signed: SignedClaim<T>,
    pub view: T::View,
    rank: (T::Rank, u64),
}

impl<T: Content> Held<T> {
    /// `None` unless the claim's key is the office's own.
    fn new(signed: &SignedClaim<T>, offices: &View<OfficeEntry>) -> Option<Self> {
        let claim = &signed.body;
        let enrolled = offices.get(claim.office.0).filter(|entry| entry.key == claim.key && !entry.revoked)?;
        Some(Self { signed: signed.clone(), view: claim.content.view(enrolled).ok()?, rank: claim.rank().ok()? })
    }
}

/// A clone shares the claims until either copy changes.
#[derive(Clone)]
pub(crate) struct Claims<T: Content> {
    held: Arc<BTreeMap<OfficeId, Arc<Held<T>>>>,
    sum: u64,
}

impl<T: Content> Claims<T> {
    pub fn new() -> Self {
        Self { held: Arc::default(), sum: 0 }
    }

    pub fn get(&self, office: OfficeId) -> Option<&Held<T>> {
        self.held.get(&office).map(Arc::as_ref)
    }

    pub fn next_version(&self, office: OfficeId) -> u32 {
        self.get(office).map_or(0, |held| held.signed.body.version).saturating_add(1)
    }

    /// Decides whether a claim is news. The signature is checked only if the answer depends on it.
    pub fn judge(
        &self,
        signed: &SignedClaim<T>,
        network: NetworkId,
        offices: &View<OfficeEntry>,
    ) -> Result<Applied, Error> {
        let claim = &signed.body;
        let signer = Signer::Office(claim.office);
        let office = offices.get(claim.office.0).ok_or(Error::Gap(signer))?;
        if office.key != claim.key && !offices.is_void(claim.key) {
            return Err(Error::Gap(signer));
        }
        if office.key != claim.key || office.revoked {
            return Err(Error::Outdated { signer, version: claim.version });
        }
        claim.content.validate()?;
        let rank = claim.rank()?;
        // Claims are compared by the bucket, so a peer in good faith sends some that are older than ours.
        if self.get(claim.office).is_some_and(|held| held.rank >= rank) {
            return Ok(Applied::Known);
        }
        signed.verify(network, office.key, signer)?;
        Ok(Applied::New)
    }

    pub fn insert(&mut self, signed: &SignedClaim<T>, offices: &View<OfficeEntry>) {
        let office = signed.body.office;
        let is_higher = |new: &Held<T>| self.get(office).is_none_or(|held| held.rank < new.rank);
        if let Some(held) = Held::new(signed, offices).filter(is_higher) {
            self.replace(office, Some(held));
        }
    }

    /// Follows a change to these offices' entries. A claim ends with the key that signed it.
    pub fn refresh(&mut self, changed: &[u32], offices: &View<OfficeEntry>) {
        for office in changed.iter().copied().map(OfficeId) {
            if let Some(held) = self.get(office) {
                self.replace(office, Held::new(&held.signed, offices));
            }
        }
    }

    fn replace(&mut self, office: OfficeId, new: Option<Held<T>>) {
        self.sum ^= self.get(office).map_or(0, |old| old.rank.1) ^ new.as_ref().map_or(0, |new| new.rank.1);
        let held = Arc::make_mut(&mut self.held);
        match new {
            Some(new) => held.insert(office, Arc::new(new)),
            None => held.remove(&office),
        };
    }

    /// Equal for copies that hold the same claims.
    pub fn sum(&self) -> u64 {
        self.sum
    }

    pub fn add_to(&self, buckets: &mut Buckets) {
        for (&office, held) in self.held.iter() {
            *buckets.entry(bucket(office)).or_default() ^= held.rank.1 as u32;
        }
    }

    /// Every claim in a bucket that the two sides sum differently.
    pub fn unlike(&self, ours: &Buckets, theirs: &Buckets) -> impl Iterator<Item = SignedClaim<T>> {
        let differing = self.held.iter().filter(|(id, _)| ours.get(&bucket(**id)) != theirs.get(&bucket(**id)));
        differing.map(|(_, held)| held.signed.clone())
    }
}

fn bucket(office: OfficeId) -> u16 {
    (office.0 % BUCKETS) as u16
}
