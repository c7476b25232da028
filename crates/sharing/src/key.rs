//! The random key fragments, on which all secrecy rests.

use crate::{Envelope, Error, SIGNATURE_LEN, Shape, Threads, payload};
use splitmesh_planted::{Bug, is_planted};
use std::fmt;
use std::sync::Arc;

const FINGERPRINT_LEN: usize = 16;
const SIGNED_LEN: usize = SIGNATURE_LEN + size_of::<u64>();

/// A source of key bytes. Production uses [`OsEntropy`]; the simulator uses a seeded one.
pub trait Entropy {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error>;

    /// The key of a [hedge](crate::Purpose::hedge).
    fn secret(&mut self) -> Result<[u8; blake3::KEY_LEN], Error> {
        let mut secret = [0; blake3::KEY_LEN];
        self.fill(&mut secret).map(|()| secret)
    }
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

/// The signature in a payload. It is kept with the key, since the shares must stay the same when its signer has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signed {
    pub signature: [u8; SIGNATURE_LEN],
    /// Tells one signer from another.
    pub signer: u64,
}

/// All the random bytes of one sharing, by fragment. A key must never serve two payloads, so once it is
/// [bound](crate::Shares::bind) its bytes end with a fingerprint of its payload, which every later split checks.
/// Between the two lies the payload's signature, if it has one.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Key(Arc<Vec<u8>>);

impl Key {
    pub fn draw(shape: &Shape, entropy: &mut dyn Entropy) -> Result<Key, Error> {
        shape.validate()?;
        let mut bytes = vec![0; shape.key_len() + SIGNED_LEN + FINGERPRINT_LEN];
        bytes.truncate(shape.key_len());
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

    /// For a key that has just been drawn. Every split under it then puts the signature into the payload.
    pub fn with_signature(mut self, Signed { signature, signer }: Signed) -> Key {
        Arc::make_mut(&mut self.0).extend(signature.into_iter().chain(signer.to_le_bytes()));
        self
    }

    pub fn signed(&self, shape: &Shape) -> Option<Signed> {
        let (signature, rest) = self.0.get(shape.key_len()..)?.split_first_chunk()?;
        Some(Signed { signature: *signature, signer: u64::from_le_bytes(*rest.first_chunk()?) })
    }

    /// The fragments, if the key may serve the payload with this digest. One that an older version stored is not bound.
    pub(crate) fn fragments_for(&self, shape: &Shape, digest: &blake3::Hash) -> Result<&[u8], Error> {
        match self.0.split_at_checked(shape.key_len() + self.signed(shape).map_or(0, |_| SIGNED_LEN)) {
            Some((key, bound)) if bound.is_empty() || bound == fingerprint(key, digest) => Ok(&key[..shape.key_len()]),
            Some((_, bound)) if bound.len() == FINGERPRINT_LEN => Err(Error::KeyOfAnotherPayload),
            _ => Err(Error::WrongKeyLen { len: self.0.len(), expected: shape.key_len() }),
        }
    }

    /// Version 0.3 stored only the fragments.
    pub fn is_unbound(&self, shape: &Shape) -> bool {
        self.0.len() == shape.key_len()
    }

    pub fn bind_to(&mut self, shape: &Shape, envelope: &Envelope, body: &[u8]) -> Result<(), Error> {
        shape.validate()?;
        let digest = payload::pack(Threads::Current, (shape, self), envelope, body)?.digest;
        self.bind(&digest);
        Ok(())
    }

    pub(crate) fn bind(&mut self, digest: &blake3::Hash) {
        let bytes = Arc::make_mut(&mut self.0);
        bytes.extend(fingerprint(bytes, digest));
    }

    pub(crate) fn bytes_mut(&mut self) -> &mut [u8] {
        Arc::<Vec<u8>>::make_mut(&mut self.0)
    }

    /// Parts two keys that were stored end to end.
    pub fn split_at(&self, at: usize) -> Option<(Key, Key)> {
        let (first, second) = self.0.split_at_checked(at)?;
        Some((Key::from_bytes(first.to_vec()), Key::from_bytes(second.to_vec())))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// It is keyed by the key's own first bytes, so that it confirms no guess to whoever lacks them.
fn fingerprint(fragments: &[u8], digest: &blake3::Hash) -> [u8; FINGERPRINT_LEN] {
    let key = blake3::derive_key("splitmesh 4 key fingerprint", &fragments[..fragments.len().min(blake3::KEY_LEN)]);
    let hash = blake3::keyed_hash(&key, digest.as_bytes());
    std::array::from_fn(|at| hash.as_bytes()[at])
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
