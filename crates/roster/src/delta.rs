//! What a list holds, and the signed step that writes some of its places.

use crate::entry::FORMER_KEYS_KEPT;
use crate::error::require;
use crate::identity::Statement;
use crate::signed::Signed;
use crate::{Enrolment, Error, OfficeEntry, PublicKey};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub(crate) trait Item: Serialize + Clone + Eq {
    const PURPOSE: &'static str;
    /// A delta is kept while any of its items is current, so this bounds the dead weight that a signer can plant.
    const MOST_IN_A_DELTA: usize;
    fn key(&self) -> Option<PublicKey>;

    /// Whether a list loses nothing by dropping it.
    fn is_blank(&self) -> bool {
        self.key().is_none()
    }

    /// Whether it has no key in force.
    fn is_void(&self) -> bool {
        self.is_blank()
    }

    /// Whether it tells of any key that was voided.
    fn has_void_key(&self) -> bool {
        false
    }

    /// Whether putting this in the place of `other` gives a key a right, a place or a name that it has not got there.
    fn grants_beyond(&self, other: &Self) -> bool;

    fn former_keys(&self) -> &[PublicKey] {
        &[]
    }

    /// Whether it shows that the key which `other` has in force was voided.
    fn voids(&self, _other: &Self) -> bool {
        false
    }

    /// Whether it has a key in force that `other` shows to be void, with no sign of having been brought back.
    fn overlooks_a_voiding_in(&self, _other: &Self) -> bool {
        false
    }

    /// Whether it lists its key as voided as often as `other` does.
    fn knows_the_voidings_in(&self, _other: &Self) -> bool {
        true
    }

    /// Whether no changes by one signer can lead from `other` to this.
    fn is_stranger_to(&self, _other: &Self) -> bool {
        false
    }

    fn validate(&self) -> Result<(), Error> {
        Ok(())
    }

    /// `None` unless it is looked up by name.
    fn name(&self) -> Option<&str> {
        None
    }
}

impl Item for Option<Enrolment> {
    const PURPOSE: &'static str = "splitmesh roster 1 relays";
    const MOST_IN_A_DELTA: usize = 1;

    fn key(&self) -> Option<PublicKey> {
        self.as_ref().map(|relay| relay.entry.key)
    }

    fn grants_beyond(&self, other: &Self) -> bool {
        self.is_some() && self.key() != other.key()
    }
}

impl Item for OfficeEntry {
    const PURPOSE: &'static str = "splitmesh roster 1 offices";
    const MOST_IN_A_DELTA: usize = 48;

    fn key(&self) -> Option<PublicKey> {
        Some(self.key)
    }

    fn grants_beyond(&self, other: &Self) -> bool {
        self.key != other.key || self.name != other.name || other.revoked && !self.revoked
    }

    fn is_void(&self) -> bool {
        self.revoked
    }

    fn has_void_key(&self) -> bool {
        self.revoked || !self.former_keys.is_empty()
    }

    fn former_keys(&self) -> &[PublicKey] {
        &self.former_keys
    }

    fn voids(&self, other: &Self) -> bool {
        !other.revoked && if self.key == other.key { self.revoked } else { self.former_keys.contains(&other.key) }
    }

    fn overlooks_a_voiding_in(&self, other: &Self) -> bool {
        !self.revoked && self.former_keys.len() < FORMER_KEYS_KEPT && !self.knows_the_voidings_in(other)
    }

    fn knows_the_voidings_in(&self, other: &Self) -> bool {
        self.voidings_of(self.key) >= other.voidings_of(self.key)
    }

    fn is_stranger_to(&self, other: &Self) -> bool {
        self.first_key().zip(other.first_key()).is_some_and(|(own, others)| own != others)
            || self.overlooks_a_voiding_in(other)
    }

    fn validate(&self) -> Result<(), Error> {
        OfficeEntry::validate(self)
    }

    fn name(&self) -> Option<&str> {
        Some(&self.name)
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Delta<T> {
    /// The operator's id, or 0 in the list of offices.
    pub list: u16,
    pub epoch: u32,
    pub version: u32,
    pub ending: Ending,
    /// By rising place.
    pub items: Vec<(u32, T)>,
}

/// The first two are written as the `Option` of a seal is, so that such deltas keep their signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ending {
    Open,
    /// Only on the last of the deltas that were signed together.
    Sealed(u64),
    /// From a new key that had `seen` the retired key's list so far, and could not tell whether it goes further.
    Unchecked {
        seal: Option<u64>,
        seen: Mark,
    },
}

impl Ending {
    pub fn new(seal: Option<u64>, seen: Option<Mark>) -> Self {
        seen.map_or(seal.map_or(Self::Open, Self::Sealed), |seen| Self::Unchecked { seal, seen })
    }

    pub fn seal(self) -> Option<u64> {
        match self {
            Self::Open => None,
            Self::Sealed(seal) => Some(seal),
            Self::Unchecked { seal, .. } => seal,
        }
    }

    pub fn seen(self) -> Option<Mark> {
        if let Self::Unchecked { seen, .. } = self { Some(seen) } else { None }
    }
}

pub(crate) type SignedDelta<T> = Arc<Signed<Delta<T>>>;

impl<T: Item> Statement for Delta<T> {
    const PURPOSE: &'static str = T::PURPOSE;
}

impl<T: Item> Delta<T> {
    pub fn mark(&self) -> Mark {
        Mark { epoch: self.epoch, version: self.version }
    }

    /// Whether whoever signed this may not have known of that delta, which a retired key signed.
    pub fn has_not_seen(&self, earlier: &Self) -> bool {
        earlier.epoch < self.epoch && self.ending.seen().is_some_and(|seen| seen < earlier.mark())
    }

    pub fn item(&self, place: u32) -> Option<&T> {
        // Most deltas write consecutive places, and this is on the path of every frame.
        let guess = self.items.get(place.checked_sub(self.items.first()?.0)? as usize).filter(|item| item.0 == place);
        let search = || self.items.binary_search_by_key(&place, |item| item.0).ok().map(|at| &self.items[at]);
        guess.or_else(search).map(|item| &item.1)
    }

    pub fn validate(&self) -> Result<(), Error> {
        let most = T::MOST_IN_A_DELTA;
        require!((1..=most).contains(&self.items.len()), "this kind of update holds from 1 to {most} entries");
        require!(self.items.is_sorted_by(|a, b| a.0 < b.0), "an update's entries must be in order, each once");
        require!(self.version > 0, "versions start at 1");
        Ok(())
    }
}

/// A point in a list's history: a delta's, or how far a copy is known to be whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub epoch: u32,
    pub version: u32,
}
