//! A statement with its signature.

use super::identity::{Signature, Statement};
use crate::{Error, Identity, NetworkId, PublicKey, Signer};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Signed<T> {
    pub body: T,
    signature: Signature,
}

impl<T: Statement> Signed<T> {
    pub fn new(identity: &Identity, network: NetworkId, body: T) -> Arc<Self> {
        Arc::new(Self { signature: identity.sign(network, &body), body })
    }

    pub fn verify(&self, network: NetworkId, key: PublicKey, signer: Signer) -> Result<(), Error> {
        if key.signed(network, &self.body, self.signature) { Ok(()) } else { Err(Error::BadSignature(signer)) }
    }
}
