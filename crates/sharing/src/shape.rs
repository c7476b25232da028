//! The public dimensions of a sharing.

use crate::codec::Codec;
use crate::limits::{MAX_PAYLOAD, MIN_PAYLOAD};
use crate::{Error, KEY_SHARE_LEN, SharingKind};
use serde::{Deserialize, Serialize};

/// Joining costs time in proportion to `n`, but a sender pays for only `z + k` shares.
const MAX_SHARES_PER_NEEDED: u16 = 8;

/// With the key and the message, a shape fixes every share's bytes for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape {
    pub codec: u8,
    /// All the shares that will ever exist.
    pub n: u16,
    /// This many shares reveal nothing. In a full sharing, so many fragments are key.
    pub z: u16,
    /// So many more rebuild the message.
    pub k: u16,
    pub share_len: u32,
}

impl Shape {
    /// A full sharing's codec and share length, for a payload of [`payload_len`](crate::payload_len) bytes.
    pub fn new(n: u16, z: u16, k: u16, payload_len: usize) -> Result<Shape, Error> {
        Self::of_kind(SharingKind::Full, [n, z, k], payload_len)
    }

    /// A short sharing has at most 256 shares.
    pub fn of_kind(kind: SharingKind, [n, z, k]: [u16; 3], payload_len: usize) -> Result<Shape, Error> {
        let codec = match kind {
            SharingKind::Full => Codec::best_for(n),
            SharingKind::Short => Codec::Short,
        };
        check_counts(codec, n, z, k)?;
        if payload_len > MAX_PAYLOAD {
            return Err(Error::BodyTooLarge(payload_len));
        }
        let share_len = fragment_len(codec, z, k, payload_len.max(MIN_PAYLOAD)) as u32;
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

    pub fn kind(&self) -> SharingKind {
        if self.codec == Codec::Short as u8 { SharingKind::Short } else { SharingKind::Full }
    }

    /// How many fragments hold payload. Decoding gives only those.
    pub fn payload_fragments(&self) -> usize {
        match self.kind() {
            SharingKind::Full => self.k.into(),
            SharingKind::Short => self.needed(),
        }
    }

    pub(crate) fn checked_codec(&self) -> Result<Codec, Error> {
        let Shape { codec, n, z, k, share_len } = *self;
        let codec = Codec::from_id(codec)?;
        check_counts(codec, n, z, k)?;
        let permitted = fragment_len(codec, z, k, MIN_PAYLOAD)..=fragment_len(codec, z, k, MAX_PAYLOAD);
        if !permitted.contains(&self.fragment_len()) || !self.fragment_len().is_multiple_of(codec.symbol_len()) {
            return Err(Error::BadShareLen { k, share_len });
        }
        Ok(codec)
    }

    pub(crate) fn fragment_len(&self) -> usize {
        self.share_len as usize
    }

    pub fn key_len(&self) -> usize {
        match self.kind() {
            SharingKind::Full => usize::from(self.z) * self.fragment_len(),
            SharingKind::Short => self.needed() * KEY_SHARE_LEN,
        }
    }

    /// The bytes of payload in each fragment that holds any.
    pub(crate) fn payload_columns(&self) -> usize {
        match self.kind() {
            SharingKind::Full => self.fragment_len(),
            SharingKind::Short => self.fragment_len() - KEY_SHARE_LEN,
        }
    }

    pub(crate) fn capacity(&self) -> usize {
        self.payload_fragments() * self.payload_columns()
    }
}

fn check_counts(codec: Codec, n: u16, z: u16, k: u16) -> Result<(), Error> {
    let needed = z.saturating_add(k);
    let max = codec.max_shares().min(needed.saturating_mul(MAX_SHARES_PER_NEEDED));
    if z >= 1 && k >= 1 && (needed..=max).contains(&n) { Ok(()) } else { Err(Error::BadCounts { n, z, k, max }) }
}

fn fragment_len(codec: Codec, z: u16, k: u16, payload_len: usize) -> usize {
    match codec {
        Codec::Wide | Codec::Narrow => payload_len.div_ceil(k.into()).next_multiple_of(codec.symbol_len()),
        Codec::Short => KEY_SHARE_LEN + payload_len.div_ceil((z + k).into()),
    }
}
