//! Finding what another copy of the roster lacks.

use super::Kind;
use crate::bans::BansRank;
use crate::claims::Buckets;
use crate::list::delta::ListId;
use crate::list::layer::Summary;
use crate::rotation::pin::Progress;
use crate::voting::attestation::Attestation;
use crate::{Roster, Update};
use serde::{Deserialize, Serialize};
use splitmesh_flow::Slot;
use std::collections::BTreeMap;

/// By epoch.
type Summaries = BTreeMap<u32, Summary>;

/// The part of a roster's digest that stands for the offices' own claims.
pub(crate) const CLAIM_BITS: u64 = u32::MAX as u64;

/// How far a roster has come with each signer: about 15 bytes an operator, and at most 7 KiB for all claims.
/// The default is that of a roster with nothing in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    charter: u32,
    offices: Summaries,
    roles: Summaries,
    relays: Vec<Summaries>,
    pins: BTreeMap<ListId, Progress>,
    attestation: Option<Attestation>,
    bans: Option<BansRank>,
    /// `None` if claims are not to be compared.
    claims: Option<Buckets>,
}

impl Default for Versions {
    fn default() -> Self {
        Self {
            charter: 0,
            offices: Summaries::new(),
            roles: Summaries::new(),
            pins: BTreeMap::new(),
            attestation: None,
            bans: None,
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
            offices: self.offices.summaries(),
            roles: self.roles.summaries(),
            relays: self.relays.iter().map(|list| list.summaries()).collect(),
            pins: self.progress_of_pins(),
            attestation: self.last_attested().map(|it| it.rank),
            bans: self.bans_rank(),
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

    pub(crate) fn progress_of_pins(&self) -> BTreeMap<ListId, Progress> {
        let proofs = |list| if list == ListId::Offices { self.offices.proven_digest() } else { 0 };
        self.pins.iter().map(|(list, pins)| (*list, pins.progress(proofs(*list)))).collect()
    }

    /// The operator's statement that gave the slot its relay. There is none if only a pin still says so.
    pub fn enrolment_in(&self, slot: Slot) -> Option<Update> {
        let key = self.relay(slot)?.key;
        let statements = self.relays[usize::from(slot.operator.0)].lacked_by(&Summaries::new());
        statements.into_iter().map(Kind::Relays).map(Update::new).rfind(|update| update.enrols(key))
    }

    /// What a roster at those versions may lack, in an order that applies. It may take a second round to find all.
    pub fn updates_since(&self, theirs: &Versions) -> Vec<Update> {
        let (no_summaries, no_progress) = (Summaries::new(), Progress::default());
        let summaries = theirs.relays.iter().chain(std::iter::repeat(&no_summaries));
        let charters = self.charters.iter().skip(theirs.charter as usize).cloned().map(Kind::charter);
        let offices = self.offices.lacked_by(&theirs.offices).into_iter().map(Kind::Offices);
        let roles = self.roles.lacked_by(&theirs.roles).into_iter().map(Kind::Roles);
        let relays = self.relays.iter().zip(summaries).flat_map(|(list, theirs)| list.lacked_by(theirs));
        // After the statements, so that what a new key has adopted is never out of force.
        let pins =
            self.pins.iter().flat_map(|(list, pins)| pins.lacked_by(theirs.pins.get(list).unwrap_or(&no_progress)));
        let claims = theirs.claims.iter().flat_map(|theirs| self.claims_unlike(theirs));
        let statements = offices.chain(roles).chain(relays.map(Kind::Relays));
        let attestation =
            self.attestation.clone().filter(|it| Some(it.body.rank) > theirs.attestation).map(Kind::Attestation);
        let mut bans = self.bans().cloned().filter(|_| self.bans_rank() > theirs.bans);
        // Once they know that its key is retired, they take no list that frees a relay.
        let their_charter = theirs.charter.checked_sub(1).and_then(|at| self.charters.get(at as usize));
        let their_epoch = their_charter.map(|it| it.charter.delegate.epoch);
        let is_retired = |epoch| epoch < self.charter().delegate.epoch;
        let early_bans = bans.take_if(|it| their_epoch == Some(it.body.epoch) && is_retired(it.body.epoch));
        let their_proofs = theirs.pins.get(&ListId::Offices).map_or(0, |progress| progress.proofs);
        let proofs = self.proofs.values().filter(|_| their_proofs != self.offices.proven_digest());
        let lists = charters.chain(statements).chain(pins).chain(proofs.cloned().map(Kind::Proof));
        let rest = lists.chain(attestation).chain(bans.map(Kind::Bans)).chain(claims);
        early_bans.map(Kind::Bans).into_iter().chain(rest).map(Update::new).collect()
    }
}
