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
    /// The highest version in the list of offices, from the key in force.
    #[n(1)]
    pub offices: u32,
    /// What that list adds up to, unless it is whole.
    #[n(2)]
    pub partial_sum: Option<u64>,
    /// The epoch and version of the latest update in that list from a retired key that tells of a voided key. Others do
    /// not count, since a node that got the charter first may never take them.
    #[n(3)]
    pub retired: Option<(u32, u32)>,
}

impl Roster {
    pub fn edition(&self) -> Edition {
        let (offices, sum) = self.offices.summary();
        let partial_sum = (!self.offices.is_whole()).then_some(sum);
        let offices = if self.offices.retired_epoch().is_some() { 0 } else { offices };
        let retired = self.last_retired_voiding.map(|mark| (mark.epoch, mark.version));
        Edition { charter: self.charter().version, offices, partial_sum, retired }
    }

    /// Whether a roster of that edition holds no charter or revocation that this one lacks.
    pub fn covers(&self, theirs: Edition) -> bool {
        let Some(held) = self.charters.get((theirs.charter as usize).saturating_sub(1)) else { return false };
        let (whole, (head, sum)) = (self.offices.mark(), self.offices.summary());
        let holds = |latest: Mark| {
            latest <= whole || (latest.epoch, latest.version, theirs.partial_sum) == (whole.epoch, head, Some(sum))
        };
        let current = Mark { epoch: held.charter.delegate.epoch, version: theirs.offices };
        let retired = theirs.retired.map(|(epoch, version)| Mark { epoch, version });
        let latest = if theirs.offices == 0 { retired } else { Some(current) };
        latest.is_none_or(holds) && !retired.is_some_and(|retired| self.offices.overlooks(retired))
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
