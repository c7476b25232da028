//! The random key pieces, on which all secrecy rests.

use crate::{Error, Shape, Threads};
use splitmesh_planted::{Bug, is_planted};
use std::fmt;
use std::sync::Arc;

/// A source of key bytes. Production uses [`OsEntropy`]; the simulator uses a seeded one.
pub trait Entropy {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error>;
}

/// The operating system's generator, with nothing in between.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsEntropy;

impl Entropy for OsEntropy {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        getrandom::fill(bytes).map_err(|error| Error::Entropy(error.to_string()))
    }
}

/// The operating system's generator is the slowest part of a split, and each thread can draw from it at full speed.
impl Entropy for Threads<'_> {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        let part_len = bytes.len().div_ceil(self.parts(bytes.len() * 2)).max(1);
        self.map(bytes.chunks_mut(part_len).collect(), |part| OsEntropy.fill(part)).into_iter().collect()
    }
}

/// The `z` key pieces of one sharing, end to end. A key must never serve two payloads.
#[derive(Clone, PartialEq, Eq)]
pub struct Key(Arc<Vec<u8>>);

impl Key {
    pub fn draw(shape: &Shape, entropy: &mut dyn Entropy) -> Result<Key, Error> {
        shape.validate()?;
        let mut bytes = vec![0; shape.key_len()];
        entropy.fill(&mut bytes)?;
        if is_planted(Bug::KeyUsedTwice) {
            bytes.iter_mut().zip((0..=u8::MAX).cycle()).for_each(|(byte, fixed)| *byte = fixed);
        }
        Ok(Key::from_bytes(bytes))
    }

    /// Restores a key that was drawn earlier and stored.
    pub fn from_bytes(bytes: Vec<u8>) -> Key {
        Key(Arc::new(bytes))
    }

    pub(crate) fn bytes_mut(&mut self) -> &mut [u8] {
        Arc::<Vec<u8>>::make_mut(&mut self.0)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl AsRef<[u8]> for Key {
    fn as_ref(&self) -> &[u8] {
        self.as_bytes()
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key({} bytes, redacted)", self.0.len())
    }
}
