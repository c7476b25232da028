//! The public dimensions of a sharing.

use crate::Error;
use crate::codec::Codec;
use crate::limits::{MAX_PAYLOAD, MIN_PAYLOAD};
use serde::{Deserialize, Serialize};

/// Joining costs time in proportion to `n`, but a sender pays for only `z + k` shares.
const MAX_SHARES_PER_NEEDED: u16 = 8;

/// With the key and the message, a shape fixes every share's bytes for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape {
    pub codec: u8,
    /// All the shares that will ever exist.
    pub n: u16,
    /// Key fragments: this many shares reveal nothing.
    pub z: u16,
    /// Payload fragments.
    pub k: u16,
    pub share_len: u32,
}

impl Shape {
    /// Picks the codec and the share length for a payload of [`payload_len`](crate::payload_len) bytes.
    pub fn new(n: u16, z: u16, k: u16, payload_len: usize) -> Result<Shape, Error> {
        let codec = Codec::best_for(n);
        check_counts(codec, n, z, k)?;
        if payload_len > MAX_PAYLOAD {
            return Err(Error::BodyTooLarge(payload_len));
        }
        let share_len = fragment_len(codec, k, payload_len.max(MIN_PAYLOAD)) as u32;
        Ok(Shape { codec: codec as u8, n, z, k, share_len })
    }

    /// Checks a shape that came from a peer or a disk. Its `z + k` shares may still be large: the caller
    /// budgets for them, and [`join`](crate::join) adds only the payload and a few MiB.
    pub fn validate(&self) -> Result<(), Error> {
        self.checked_codec().map(drop)
    }

    /// How many shares rebuild the message.
    pub fn needed(&self) -> usize {
        usize::from(self.z) + usize::from(self.k)
    }

    pub(crate) fn checked_codec(&self) -> Result<Codec, Error> {
        let Shape { codec, n, z, k, share_len } = *self;
        let codec = Codec::from_id(codec)?;
        check_counts(codec, n, z, k)?;
        let permitted = fragment_len(codec, k, MIN_PAYLOAD)..=fragment_len(codec, k, MAX_PAYLOAD);
        if !permitted.contains(&self.fragment_len()) || !self.fragment_len().is_multiple_of(codec.symbol_len()) {
            return Err(Error::BadShareLen { k, share_len });
        }
        Ok(codec)
    }

    pub(crate) fn fragment_len(&self) -> usize {
        self.share_len as usize
    }

    pub fn key_len(&self) -> usize {
        usize::from(self.z) * self.fragment_len()
    }

    pub(crate) fn capacity(&self) -> usize {
        usize::from(self.k) * self.fragment_len()
    }
}

fn check_counts(codec: Codec, n: u16, z: u16, k: u16) -> Result<(), Error> {
    let needed = z.saturating_add(k);
    let max = codec.max_shares().min(needed.saturating_mul(MAX_SHARES_PER_NEEDED));
    if z >= 1 && k >= 1 && (needed..=max).contains(&n) { Ok(()) } else { Err(Error::BadCounts { n, z, k, max }) }
}

fn fragment_len(codec: Codec, k: u16, payload_len: usize) -> usize {
    payload_len.div_ceil(k.into()).next_multiple_of(codec.symbol_len())
}
