//! Secrets that only one office can recover: X-Wing, a hybrid of ML-KEM-768 and X25519.

use crate::{Entropy, Error};
use std::sync::Arc;
use x_wing::{Decapsulate, DecapsulationKey, Decapsulator, ENCAPSULATION_RANDOMNESS_SIZE, EncapsulationKey, KeyExport};

pub const CAPSULE_LEN: usize = x_wing::CIPHERTEXT_SIZE;

/// Draws a secret, and encapsulates it to the holder of `public`.
pub fn encapsulate(public: &[u8], entropy: &mut dyn Entropy) -> Result<([u8; CAPSULE_LEN], [u8; 32]), Error> {
    let key = EncapsulationKey::try_from(public).map_err(|_| Error::BadPublicKey)?;
    let mut randomness = [0; ENCAPSULATION_RANDOMNESS_SIZE];
    entropy.fill(&mut randomness)?;
    let (capsule, secret) = key.encapsulate_deterministic(&randomness.into());
    Ok((capsule.into(), secret.into()))
}

#[derive(Clone)]
pub struct KemKey(Arc<DecapsulationKey>);

impl KemKey {
    /// A quantum computer finds an Ed25519 key's scalar, but not the seed that was hashed to give it.
    pub fn derive(identity_seed: &[u8; 32]) -> Self {
        Self(Arc::new(blake3::derive_key("splitmesh 2 mailbox key", identity_seed).into()))
    }

    /// Nobody can make it again once `seed` is erased. A successor that takes over the store gets another.
    pub fn drawn(identity_seed: &[u8; 32], seed: &[u8; 32]) -> Self {
        Self::derive(blake3::keyed_hash(seed, identity_seed).as_bytes())
    }

    pub fn public(&self) -> Vec<u8> {
        self.0.encapsulation_key().to_bytes().to_vec()
    }

    /// A capsule that was altered, or made for another key, gives an unrelated secret.
    pub fn decapsulate(&self, capsule: &[u8; CAPSULE_LEN]) -> [u8; 32] {
        self.0.decapsulate(capsule.into()).into()
    }
}
