//! What names an office and a key.

use serde::{Deserialize, Serialize};
use std::fmt;

/// Given at enrolment, and kept through every change of name and key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OfficeId(pub u32);

/// An Ed25519 public key, written as 64 hex digits, a dash and 8 more that check them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    /// About half of all mistyped keys are other valid keys.
    pub(crate) fn checksum(&self) -> String {
        hex::encode(&blake3::derive_key("splitmesh public key checksum", &self.0)[..4])
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", hex::encode(self.0), self.checksum())
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "PublicKey({self})")
    }
}
