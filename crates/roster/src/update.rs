//! The signed changes that travel between nodes.
//!
//! `sign` and `granting` make them, `apply` checks them and says what it has `applied`, and `sync` finds who lacks which.

pub mod applied;
mod apply;
pub mod granting;
mod sign;
pub mod sync;

use crate::bans::SignedBans;
use crate::claims::SignedClaim;
use crate::claims::profile::EncodedProfile;
use crate::keys::identity::encode;
use crate::list::delta::{Ending, SignedDelta};
use crate::list::item::Item;
use crate::list::roles::Roles;
use crate::rotation::pin::{Closing, Page, SignedClosing};
use crate::rotation::proof::Proof;
use crate::rotation::published::SeenPublished;
use crate::rotation::receipt::{Receipt, Revocations};
use crate::voting::attestation::SignedAttestation;
use crate::{Card, Enrolment, Member, OfficeEntry, OfficeId, Proposal, PublicKey, Signer};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The most bytes that an update takes in postcard, so that one always fits a frame.
pub const MAX_UPDATE: usize = 60_000;
pub(crate) const FORMAT: u8 = 1;

/// One signed change. It means nothing until [`crate::Roster::apply`] has checked it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    pub(crate) format: u8,
    pub(crate) kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Charter(Arc<Proposal>),
    /// `None` leaves a slot vacant.
    Relays(SignedDelta<Option<Enrolment>>),
    Offices(SignedDelta<OfficeEntry>),
    Card(SignedClaim<Card>),
    Profile(SignedClaim<EncodedProfile>),
    Roles(SignedDelta<Roles>),
    CharterWithTerms(#[serde(with = "crate::charter::with_terms")] Arc<Proposal>),
    Page(Arc<Page>),
    Closing(SignedClosing),
    /// A closing in the root's file. No roster takes it or passes it on.
    HeldBack(Closing),
    /// The office that a file was exported from. No roster takes it either.
    Origin(PublicKey),
    Attestation(SignedAttestation),
    Bans(SignedBans),
    /// A roster takes this and the next two only from its node's own file.
    SeenPublished(SeenPublished),
    Receipted(SignedDelta<OfficeEntry>),
    Receipts(Revocations, Vec<Receipt>),
    Proof(Arc<Proof>),
    /// A node tells its own recorder that it has dropped the closing of the offices.
    Reopening,
}

impl Kind {
    pub fn charter(proposal: Arc<Proposal>) -> Self {
        if proposal.charter.has_terms() { Self::CharterWithTerms(proposal) } else { Self::Charter(proposal) }
    }
}

impl Update {
    pub(crate) fn new(kind: Kind) -> Self {
        Self { format: FORMAT, kind }
    }

    /// False if [`crate::Roster::member`] is sure to say of `key` what it `was` before. It is far quicker than asking.
    pub fn may_change(&self, key: PublicKey, was: Option<Member>) -> bool {
        match (&self.kind, was) {
            (Kind::Card(_) | Kind::Profile(_) | Kind::Roles(_) | Kind::Attestation(_) | Kind::Bans(_), _) => false,
            (Kind::Offices(_), Some(member)) => matches!(member, Member::Office(_)),
            (Kind::Relays(delta), Some(member)) if delta.body.ending == Ending::Open => {
                matches!(member, Member::Relay(slot) if slot.operator.0 == delta.body.list) || self.enrols(key)
            }
            _ => true,
        }
    }

    pub(crate) fn fits(&self) -> bool {
        encode(self).len() <= MAX_UPDATE
    }

    /// Whether it lists this key as a relay's or an office's.
    pub fn enrols(&self, key: PublicKey) -> bool {
        match &self.kind {
            Kind::Relays(delta) => delta.body.items.iter().any(|(_, relay)| relay.key() == Some(key)),
            _ => self.offices().any(|(_, office)| office.key == key),
        }
    }

    /// The entries that it writes, if it is of the delegate's list of offices.
    pub fn offices(&self) -> impl Iterator<Item = (OfficeId, &OfficeEntry)> {
        let items = if let Kind::Offices(delta) = &self.kind { &delta.body.items[..] } else { &[] };
        items.iter().map(|(id, office)| (OfficeId(*id), office))
    }

    /// Whether it is the root's, or does nothing but revoke and succeed offices.
    pub fn may_end_rules(&self) -> bool {
        match &self.kind {
            Kind::Offices(delta) => delta.body.items.iter().all(|(id, office)| !office.void_keys(*id).is_empty()),
            // They are large, and whoever has their charter asks for them.
            Kind::Page(_) => false,
            _ => self.signer() == Signer::Root,
        }
    }

    /// Whose handover it closes, if it is an office's closing.
    pub fn closing_for(&self) -> Option<Signer> {
        if let Kind::Closing(closing) = &self.kind { Some(closing.body.list.signer()) } else { None }
    }

    pub fn is_vacancy(&self) -> bool {
        matches!(&self.kind, Kind::Relays(delta) if matches!(delta.body.items[..], [(_, None)]))
    }

    /// Whether a draft carries it behind its charter, and if so for whose list.
    pub fn enclosed_for(&self) -> Option<Signer> {
        match &self.kind {
            Kind::Page(page) => Some(page.list.signer()),
            Kind::HeldBack(closing) => Some(closing.list.signer()),
            _ => None,
        }
    }

    /// Says in a file which office it was exported from.
    pub fn origin(office: PublicKey) -> Self {
        Self::new(Kind::Origin(office))
    }

    pub fn as_origin(&self) -> Option<PublicKey> {
        if let Kind::Origin(office) = self.kind { Some(office) } else { None }
    }

    pub fn as_proposal(&self) -> Option<&Proposal> {
        if let Kind::Charter(proposal) | Kind::CharterWithTerms(proposal) = &self.kind { Some(proposal) } else { None }
    }

    /// Whether this is an office's claim of an epoch, which its mail may be waiting for, rather than its card.
    pub fn claims_epoch(&self) -> bool {
        matches!(self.kind, Kind::Profile(_))
    }

    pub fn signer(&self) -> Signer {
        match &self.kind {
            Kind::Charter(_)
            | Kind::CharterWithTerms(_)
            | Kind::Page(_)
            | Kind::Closing(_)
            | Kind::HeldBack(_)
            | Kind::SeenPublished(_)
            | Kind::Receipted(_)
            | Kind::Receipts(..)
            | Kind::Proof(_)
            | Kind::Reopening
            | Kind::Origin(_) => Signer::Root,
            Kind::Relays(delta) => Signer::Operator(splitmesh_flow::OperatorId(delta.body.list)),
            Kind::Offices(_) | Kind::Roles(_) | Kind::Attestation(_) | Kind::Bans(_) => Signer::Delegate,
            Kind::Card(card) => Signer::Office(card.body.office),
            Kind::Profile(profile) => Signer::Office(profile.body.office),
        }
    }
}

impl Proposal {
    pub fn into_update(self) -> Update {
        Update::new(Kind::charter(Arc::new(self)))
    }
}
