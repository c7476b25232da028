//! How far a roster has come with what tightens the rules: the charter, and the offices' keys.

use super::attestation::Founding;
use crate::update::sync::CLAIM_BITS;
use crate::{Roster, Signer};
use minicbor::{Decode, Encode};
use std::sync::Arc;

/// A peer that lags by more only fails to count until it has caught up.
const EDITIONS_REMEMBERED: usize = 256;

/// A few bytes from which another node can tell whether it lacks a charter or a revocation. They are unsigned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, serde::Serialize, serde::Deserialize)]
pub struct Edition {
    #[n(0)]
    pub charter: u32,
    /// A digest of the statements that void an office's key. No version could stand for them, since two may share one.
    #[n(1)]
    pub voids: u64,
    #[n(2)]
    pub first_voters: Option<Founding>,
}

impl Roster {
    pub fn edition(&self) -> Edition {
        Edition {
            charter: self.charter().version,
            voids: self.offices.void_digest(),
            first_voters: self.first_voters(),
        }
    }

    /// Whether a roster of that edition is known to hold no charter or revocation that this one lacks. One with
    /// other first voters cannot tell, since its quorum need not have heard what ours has published.
    pub fn covers(&self, theirs: Edition) -> bool {
        theirs.charter <= self.charter().version
            && (theirs.voids == 0 || self.voids_held.contains(&theirs.voids))
            && !self.is_rivalled_by(theirs)
    }

    pub(crate) fn remember_edition(&mut self) {
        let voids = self.offices.void_digest();
        if self.voids_held.front() != Some(&voids) {
            let held = Arc::make_mut(&mut self.voids_held);
            held.truncate(EDITIONS_REMEMBERED);
            held.push_front(voids);
        }
    }

    /// Whether a roster with this digest is the same, but for the offices' own cards and profiles.
    pub fn has_same_lists(&self, their_digest: u64) -> bool {
        (self.digest ^ their_digest) & !CLAIM_BITS == 0
    }

    /// The signers for whose list the roster holds a charter, and not all the pages that it pins.
    pub fn partial_lists(&self) -> impl Iterator<Item = Signer> {
        let awaited = self.pins.iter().filter(|(_, pins)| pins.basis().awaited.is_some());
        let mut signers: Vec<_> = awaited.map(|(list, _)| list.signer()).collect();
        signers.dedup();
        signers.into_iter()
    }
}
