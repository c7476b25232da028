//! How a running office proves to another copy of itself that it is alive.

use crate::keys::identity::{Signature, Statement};
use crate::{Identity, NetworkId, PublicKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// Chosen by the copy that asks.
    pub nonce: u64,
    /// Which start of the office answers.
    pub incarnation: u64,
    /// In milliseconds since the Unix epoch. `None` if it does not serve.
    pub serving_since: Option<u64>,
}

impl Statement for Presence {
    const PURPOSE: &'static str = "splitmesh 2 presence";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedPresence {
    presence: Presence,
    signature: Signature,
}

impl SignedPresence {
    pub fn new(identity: &Identity, network: NetworkId, presence: Presence) -> Self {
        Self { signature: identity.sign(network, &presence), presence }
    }

    pub fn verify(&self, network: NetworkId, key: PublicKey) -> Option<Presence> {
        key.signed(network, &self.presence, self.signature).then_some(self.presence)
    }
}
