//! Keeps two copies of one memory image from using the same random bytes, though their kernels repeat them.
//!
//! A draw is `bytes XOR PRF(secret, purpose)`, with both `bytes` and `secret` from the kernel. If that is sound, the mask
//! is independent of `bytes`, so the draw is exactly as uniform, whatever the function is worth. If it repeats, draws
//! for different purposes are independent to all who lack the secret.

use crate::train::add;
use crate::{Entropy, Error};

/// Stands for all that some random bytes will hide, and all who will see a part of them.
#[derive(Clone, Copy, Default)]
pub struct Purpose([u8; blake3::KEY_LEN]);

impl Purpose {
    #[must_use]
    pub fn and(self, part: impl AsRef<[u8]>) -> Self {
        Self(blake3::keyed_hash(&self.0, part.as_ref()).into())
    }

    /// A source whose bytes serve only this purpose.
    pub fn hedge(self, source: &mut dyn Entropy) -> impl Entropy {
        Hedged { source, purpose: self }
    }
}

struct Hedged<'a> {
    source: &'a mut dyn Entropy,
    purpose: Purpose,
}

impl Entropy for Hedged<'_> {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        // One copy's first draw may repeat the other's second.
        self.purpose = self.purpose.and((bytes.len() as u64).to_le_bytes());
        let mut stream = blake3::Hasher::new_keyed(&self.source.secret()?).update(&self.purpose.0).finalize_xof();
        self.source.fill(bytes)?;
        let mut mask = [0; 4096];
        for part in bytes.chunks_mut(mask.len()) {
            stream.fill(&mut mask[..part.len()]);
            add(part, &mask);
        }
        Ok(())
    }
}
