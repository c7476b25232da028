//! Finding what another copy of the roster lacks.

use crate::claims::Buckets;
use crate::delta::Mark;
use crate::update::Kind;
use crate::{Charter, Roster, Update};
use serde::{Deserialize, Serialize};
use splitmesh_flow::OperatorId;

/// The part of a roster's digest that stands for the offices' own claims.
pub(crate) const CLAIM_BITS: u64 = u32::MAX as u64;

/// How far a roster has come with each signer: about 2 bytes an operator, and at most 7 KiB for all claims.
/// The default is that of a roster with nothing in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    charter: u32,
    offices: Mark,
    roles: Mark,
    relays: Vec<Mark>,
    /// `None` if claims are not to be compared.
    claims: Option<Buckets>,
}

impl Default for Versions {
    fn default() -> Self {
        Self {
            charter: 0,
            offices: Mark::default(),
            roles: Mark::default(),
            relays: Vec::new(),
            claims: Some(Buckets::new()),
        }
    }
}

impl Roster {
    pub fn versions(&self) -> Versions {
        self.versions_with(true)
    }

    /// For a peer with this digest. Churn changes the digest every few minutes, and then the claims are left out.
    pub fn versions_for(&self, their_digest: u64) -> Versions {
        self.versions_with((self.digest ^ their_digest) & CLAIM_BITS != 0)
    }

    /// In answer to a peer's versions, with the claims only if those have them.
    pub fn versions_answering(&self, theirs: &Versions) -> Versions {
        self.versions_with(theirs.claims.is_some())
    }

    fn versions_with(&self, claims: bool) -> Versions {
        Versions {
            charter: self.charter().version,
            offices: self.offices.mark(),
            roles: self.roles.mark(),
            relays: self.relays.iter().map(|list| list.mark()).collect(),
            claims: claims.then(|| self.buckets()),
        }
    }

    fn buckets(&self) -> Buckets {
        let mut buckets = Buckets::new();
        self.cards.add_to(&mut buckets);
        self.profiles.add_to(&mut buckets);
        buckets
    }

    fn claims_unlike(&self, theirs: &Buckets) -> Vec<Kind> {
        let ours = self.buckets();
        let profiles = self.profiles.unlike(&ours, theirs).map(Kind::Profile);
        profiles.chain(self.cards.unlike(&ours, theirs).map(Kind::Card)).collect()
    }

    pub fn charters_alone(&self) -> Self {
        let charters: Vec<_> = self.charters.iter().cloned().map(Kind::Charter).map(Update::new).collect();
        Self::trusted(&charters).expect("they made this roster")
    }

    /// What a roster at those versions may lack, in an order that applies.
    pub fn updates_since(&self, theirs: &Versions) -> Vec<Update> {
        let marks = theirs.relays.iter().copied().chain(std::iter::repeat(Mark::default()));
        let charters = self.charters.iter().skip(theirs.charter as usize).cloned().map(Kind::Charter);
        let offices = self.offices.since(theirs.offices).into_iter().map(Kind::Offices);
        let roles = self.roles.since(theirs.roles).into_iter().map(Kind::Roles);
        let relays = self.relays.iter().zip(marks).flat_map(|(list, mark)| list.since(mark)).map(Kind::Relays);
        let claims = theirs.claims.iter().flat_map(|theirs| self.claims_unlike(theirs));
        let mut kinds: Vec<_> = charters.chain(offices).chain(roles).chain(relays).chain(claims).collect();
        kinds.sort_by_key(|kind| self.last_charter_for(kind));
        kinds.into_iter().map(Update::new).collect()
    }

    /// The last charter under which an update is taken. What a retired key signed must go before its retirement.
    pub(crate) fn last_charter_for(&self, kind: &Kind) -> u32 {
        let holds = |charter: &Charter| match kind {
            Kind::Charter(proposal) => charter.version == proposal.charter.version,
            Kind::Offices(delta) => charter.delegate.epoch == delta.body.epoch,
            Kind::Roles(delta) => charter.delegate.epoch == delta.body.epoch,
            Kind::Relays(delta) => {
                let operator = charter.operator(OperatorId(delta.body.list));
                operator.is_some_and(|operator| operator.signer.epoch == delta.body.epoch)
            }
            Kind::Card(_) | Kind::Profile(_) => true,
        };
        self.charters.iter().rfind(|held| holds(&held.charter)).map_or(0, |held| held.charter.version)
    }
}
