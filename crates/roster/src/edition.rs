//! How far a roster has come with what tightens the rules: the charter, and the offices' keys.

use crate::delta::Mark;
use crate::sync::CLAIM_BITS;
use crate::{Roster, Signer};
use minicbor::{Decode, Encode};

/// A few bytes from which another node can tell whether it lacks a charter or a revocation. They are unsigned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Edition {
    #[n(0)]
    pub charter: u32,
    /// The highest version in the list of offices.
    #[n(1)]
    pub offices: u32,
    /// What that list adds up to, unless it is whole.
    #[n(2)]
    pub partial_sum: Option<u64>,
    /// That list's epoch, while it is still a retired key's.
    #[n(3)]
    pub retired_epoch: Option<u32>,
}

impl Roster {
    pub fn edition(&self) -> Edition {
        let (offices, sum) = self.offices.summary();
        let partial_sum = (!self.offices.is_whole()).then_some(sum);
        Edition { charter: self.charter().version, offices, partial_sum, retired_epoch: self.offices.retired_epoch() }
    }

    /// Whether a roster of that edition holds no charter or revocation that this one lacks.
    pub fn covers(&self, theirs: Edition) -> bool {
        let Some(held) = self.charters.get((theirs.charter as usize).saturating_sub(1)) else { return false };
        let (own, whole) = (self.edition(), self.offices.mark());
        let epoch = theirs.retired_epoch.unwrap_or(held.charter.delegate.epoch);
        theirs.offices == 0
            || Mark { epoch, version: theirs.offices } <= whole
            || (epoch, theirs.offices, theirs.partial_sum) == (whole.epoch, own.offices, own.partial_sum)
    }

    /// Whether a roster with this digest is the same, but for the offices' own cards and profiles.
    pub fn has_same_lists(&self, their_digest: u64) -> bool {
        (self.digest ^ their_digest) & !CLAIM_BITS == 0
    }

    /// The signers of whose updates this roster holds a later one, and lacks an earlier one or the seal.
    pub fn partial_lists(&self) -> impl Iterator<Item = Signer> {
        let operators = self.charter().operators().zip(self.relays.iter()).filter(|(_, list)| !list.is_whole());
        let delegate = (!self.offices.is_whole() || !self.roles.is_whole()).then_some(Signer::Delegate);
        delegate.into_iter().chain(operators.map(|((id, _), _)| Signer::Operator(id)))
    }
}
