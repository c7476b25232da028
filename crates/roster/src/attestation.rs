//! A person's word that the relays which are out of reach are stopped for good. No node can tell that from a split.

use crate::electorate::Voters;
use crate::error::require;
use crate::identity::Statement;
use crate::signed::Signed;
use crate::update::Kind;
use crate::{Applied, Error, Identity, Roster, Signer, Update};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The roster keeps the highest in this type's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Attestation {
    /// Of the delegate's key.
    epoch: u32,
    version: u32,
    /// The hash of the voters that it settles. It says nothing of any later ones.
    pub voters: [u8; 32],
}

pub(crate) type SignedAttestation = Arc<Signed<Attestation>>;

impl Statement for Attestation {
    const PURPOSE: &'static str = "splitmesh roster 1 attestation";
}

impl Roster {
    /// Settles this roster's relays as the voters, without a quorum of the earlier ones.
    pub fn sign_attestation(&self, delegate: &Identity) -> Result<Update, Error> {
        let key = self.charter().delegate;
        if delegate.public() != key.key {
            return Err(Error::NotASigner(delegate.public()));
        }
        let last = self.attestation_rank().map_or(0, |held| held.version);
        require!(last < u32::MAX, "the delegate has used up its versions: appoint a new key");
        let body = Attestation { epoch: key.epoch, version: last + 1, voters: Voters::of(self).hash() };
        Ok(Update::new(Kind::Attestation(Signed::new(delegate, self.network, body))))
    }

    pub(crate) fn attestation_rank(&self) -> Option<Attestation> {
        self.attestation.as_ref().map(|signed| signed.body)
    }

    pub(crate) fn judge_attestation(&self, signed: &SignedAttestation) -> Result<Applied, Error> {
        let (key, signer, offered) = (self.charter().delegate, Signer::Delegate, signed.body);
        match self.attestation_rank() {
            _ if offered.epoch > key.epoch => Err(Error::Gap(signer)),
            Some(held) if held == offered => Ok(Applied::Known),
            held if held > Some(offered) || offered.epoch < key.epoch => {
                Err(Error::Outdated { signer, version: offered.version })
            }
            _ => signed.verify(self.network, key.key, signer).map(|()| Applied::New),
        }
    }
}
