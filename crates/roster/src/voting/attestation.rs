//! The delegate's word on who votes: at a network's beginning, at its upgrade from 0.5, or once the relays which are out
//! of reach are stopped for good. No node can tell any of these from a split.
//!
//! The first two rest on what the delegate's folder shows, which may be stale. So a node takes a first statement only if
//! it has had no other, and believes no node that took another.

use super::electorate::{Outline, Voters};
use crate::keys::identity::Statement;
use crate::keys::signed::Signed;
use crate::list::delta::ListId;
use crate::rotation::pin::Closing;
use crate::update::Kind;
use crate::{Applied, Edition, Error, Identity, Roster, Signer, Update};
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::num::NonZeroU32;
use std::sync::Arc;

/// The version of a first statement.
const FIRST: u32 = 0;

/// A short hash of a network's first voters.
pub(crate) type Founding = NonZeroU32;

/// For a network that 0.6 has attested. It is even, and so unlike any first voters'.
const FOUNDED_BY_0_6: Founding = Founding::new(2).unwrap();

/// The roster keeps the highest in this type's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Attestation {
    /// Of the delegate's key.
    epoch: u32,
    version: u32,
    /// A restored delegate may sign a version twice. It is short, since every sync carries it.
    tie_break: [u8; 4],
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Attested {
    pub rank: Attestation,
    /// Each attestation repeats that of the one before. Those of 0.6 have none.
    founding: Option<Founding>,
    /// The hash of the voters that it settles.
    pub voters: [u8; 32],
    /// For a relay that first sees a later fleet.
    pub outline: Outline,
}

pub(crate) type SignedAttestation = Arc<Signed<Attested>>;

impl Statement for Attested {
    const PURPOSE: &'static str = "splitmesh roster 1 attestation";
}

/// It goes before a founding, in the place of an epoch. So what 0.6 has signed keeps its bytes.
const NO_EPOCH: u32 = 0;

impl Serialize for Attested {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let rest = (self.rank, self.voters, &self.outline);
        match self.founding {
            Some(founding) => (NO_EPOCH, founding, rest).serialize(serializer),
            None => rest.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Attested {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, AttestedVisitor)
    }
}

struct AttestedVisitor;

impl<'de> Visitor<'de> for AttestedVisitor {
    type Value = Attested;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("an attestation")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Attested, A::Error> {
        let cut_short = || de::Error::custom("it is cut short");
        let (founding, epoch) = match parts.next_element()?.ok_or_else(cut_short)? {
            NO_EPOCH => parts.next_element()?.map(|(founding, epoch)| (Some(founding), epoch)).ok_or_else(cut_short)?,
            epoch => (None, epoch),
        };
        let (version, tie_break, voters, outline) = parts.next_element()?.ok_or_else(cut_short)?;
        Ok(Attested { rank: Attestation { epoch, version, tie_break }, founding, voters, outline })
    }
}

impl Attested {
    fn is_first(&self) -> bool {
        self.rank.version == FIRST
    }
}

impl Roster {
    /// Settles this roster's relays as the voters, without a quorum of the earlier ones.
    pub fn sign_attestation(&self, delegate: &Identity) -> Result<Update, Error> {
        let (epoch, version) = self.next_word(delegate, self.attested().map(|held| held.rank.version))?;
        Ok(self.attest(delegate, epoch, version))
    }

    /// The same, but only for nodes that have had no voters. `None` if this roster has.
    pub fn sign_first_voters(&self, delegate: &Identity) -> Result<Option<Update>, Error> {
        let (epoch, _) = self.next_word(delegate, None)?;
        Ok(self.attestation.is_none().then(|| self.attest(delegate, epoch, FIRST)))
    }

    fn attest(&self, delegate: &Identity, epoch: u32, version: u32) -> Update {
        let voters = Voters::of(self);
        let hash @ [a, b, c, d, ..] = voters.hash();
        let rank = Attestation { epoch, version, tie_break: [a, b, c, d] };
        let inherited = self.last_attested().map(|it| it.founding.unwrap_or(FOUNDED_BY_0_6));
        let founding = inherited.or(Some(Founding::MIN | u32::from_le_bytes(rank.tie_break)));
        let body = Attested { rank, founding, voters: hash, outline: voters.outline() };
        Update::new(Kind::Attestation(Signed::new(delegate, self.network, body)))
    }

    /// Whether the network has an office, and nothing shows that it has ever had voters.
    pub fn awaits_first_voters(&self) -> bool {
        // A rotation by 0.6 erased the attestation, but left a pin that names no seal.
        let mut pins = self.charters.iter().flat_map(|it| &it.charter.terms.pins);
        self.attestation.is_none()
            && pins.all(|pin| pin.sealed_before > 0)
            && self.has_had_office()
            && self.acting_terms().next().is_none()
    }

    pub fn has_had_office(&self) -> bool {
        self.offices.view.places().next().is_some()
    }

    pub fn has_attestation(&self) -> bool {
        self.attested().is_some()
    }

    /// By the key in force.
    pub(crate) fn attested(&self) -> Option<&Attested> {
        self.last_attested().filter(|it| it.rank.epoch == self.charter().delegate.epoch)
    }

    /// The same, or by a retired key if the root has vouched for that.
    pub(crate) fn attested_or_pinned(&self) -> Option<&Attested> {
        let pinned = || self.pins.get(&ListId::Offices)?.attestation();
        self.attested().or_else(|| self.last_attested().filter(|it| pinned() == Some(it.hash(self.network))))
    }

    /// By any key. A retired one's settles nothing, but still shows that the network has had voters.
    pub(crate) fn last_attested(&self) -> Option<&Attested> {
        self.attestation.as_ref().map(|signed| &signed.body)
    }

    /// `None` once the delegate has attested others, since that word binds every node.
    pub(crate) fn first_voters(&self) -> Option<Founding> {
        self.last_attested().filter(|it| it.is_first())?.founding
    }

    /// Whether a roster of that edition goes by first voters other than this one's, and so by another quorum.
    pub fn is_rivalled_by(&self, theirs: Edition) -> bool {
        self.last_attested().zip(theirs.first_voters).is_some_and(|(ours, theirs)| ours.founding != Some(theirs))
    }

    /// Whether it is of the delegate's handover, and the new key has attested.
    pub(crate) fn is_attested_since(&self, closing: &Closing) -> bool {
        closing.list.signer() == Signer::Delegate && self.reopening().is_some_and(|it| it.rank.epoch >= closing.epoch)
    }

    /// The attestation that undoes offices' closings. One of 0.6 does not, since its signer was not asked for a seal.
    pub(crate) fn reopening(&self) -> Option<&Attested> {
        self.attested().filter(|it| it.founding.is_some())
    }

    pub(crate) fn judge_attestation(&self, signed: &SignedAttestation) -> Result<Applied, Error> {
        let (rank, signer) = (signed.body.rank, Signer::Delegate);
        match self.last_attested() {
            None if rank.epoch > self.charter().delegate.epoch => Err(Error::Gap(signer)),
            None => signed.verify(self.network, self.key_of(signer, rank.epoch)?, signer).map(|()| Applied::New),
            Some(held) if signed.body.is_first() && rank != held.rank => {
                Err(Error::Outdated { signer, version: FIRST })
            }
            Some(held) => {
                let is_in_force = rank.epoch == self.charter().delegate.epoch;
                self.judge_word(signed, (rank.epoch, rank.version), rank.cmp(&held.rank), is_in_force)
            }
        }
    }
}
