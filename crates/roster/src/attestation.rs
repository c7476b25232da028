//! The delegate's word on who votes: at a network's beginning, or once the relays which are out of reach are stopped for
//! good. No node can tell either from a split.

use crate::electorate::{Outline, Voters};
use crate::identity::Statement;
use crate::signed::Signed;
use crate::update::Kind;
use crate::{Applied, Error, Identity, Roster, Update};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The roster keeps the highest in this type's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Attestation {
    /// Of the delegate's key.
    epoch: u32,
    version: u32,
    /// A restored delegate may sign a version twice. It is short, since every sync carries it.
    tie_break: [u8; 4],
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attested {
    rank: Attestation,
    /// The hash of the voters that it settles.
    pub voters: [u8; 32],
    /// For a relay that first sees a later fleet.
    pub outline: Outline,
}

pub(crate) type SignedAttestation = Arc<Signed<Attested>>;

impl Statement for Attested {
    const PURPOSE: &'static str = "splitmesh roster 1 attestation";
}

impl Roster {
    /// Settles this roster's relays as the voters, without a quorum of the earlier ones.
    pub fn sign_attestation(&self, delegate: &Identity) -> Result<Update, Error> {
        let (epoch, version) = self.next_word(delegate, self.attestation_rank().map(|held| held.version))?;
        let voters = Voters::of(self);
        let hash @ [a, b, c, d, ..] = voters.hash();
        let rank = Attestation { epoch, version, tie_break: [a, b, c, d] };
        let body = Attested { rank, voters: hash, outline: voters.outline() };
        Ok(Update::new(Kind::Attestation(Signed::new(delegate, self.network, body))))
    }

    /// The attestation that goes with the first enrolment. No office can have relied on other voters before that.
    pub fn sign_first_voters(&self, delegate: &Identity) -> Result<Option<Update>, Error> {
        let is_first = self.attestation.is_none() && self.offices.view.places().next().is_none();
        is_first.then(|| self.sign_attestation(delegate)).transpose()
    }

    pub(crate) fn attested(&self) -> Option<&Attested> {
        self.attestation.as_ref().map(|signed| &signed.body)
    }

    pub(crate) fn attestation_rank(&self) -> Option<Attestation> {
        self.attestation.as_ref().map(|signed| signed.body.rank)
    }

    pub(crate) fn judge_attestation(&self, signed: &SignedAttestation) -> Result<Applied, Error> {
        let rank = signed.body.rank;
        self.judge_word(signed, (rank.epoch, rank.version), Some(rank).cmp(&self.attestation_rank()))
    }
}
