//! What the catalog keeps beside a blob, so that any member can check and open it.

use crate::cipher::encode;
use crate::content::bodies::{Extent, StoredContent};
use crate::content::ciphertexts::Ciphertext;
use crate::{Error, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Label {
    pub salt: [u8; 16],
    pub body_len: u32,
    /// Zero if the envelope has no secret field, and so is not in the blob.
    pub envelope_len: u16,
    /// The envelope without its secret fields. Accepting a message fills some in after its blob has been sealed.
    pub routing: Vec<u8>,
}

impl Label {
    pub fn decode(label: &[u8]) -> Result<Self> {
        postcard::from_bytes(label).map_err(|_| Error::damaged("a blob's label is malformed"))
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode(self);
        bytes.shrink_to_fit();
        bytes
    }

    /// The blob, if it began at `offset`.
    pub fn at(&self, offset: u64) -> StoredContent {
        StoredContent::new(Extent::new(offset, self.body_len, self.salt), self.envelope_len)
    }

    pub fn without_parity(&self, offset: u64) -> Ciphertext {
        if self.envelope_len > 0 { self.at(offset).into() } else { self.at(offset).body().into() }
    }
}
