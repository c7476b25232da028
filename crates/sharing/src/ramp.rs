//! Splitting a message into shares, and joining shares into the message.

use crate::codec::Share;
use crate::payload::{self, Packed};
use crate::{Envelope, Error, Key, Shape, SharingKind, Threads, short};
use std::borrow::Cow;
use std::fmt;

/// All `n` shares of one sharing.
#[derive(Clone)]
pub struct Shares {
    pub(crate) bytes: Vec<u8>,
    pub(crate) share_len: usize,
    /// Of each message's payload.
    pub(crate) digests: Vec<blake3::Hash>,
}

impl Shares {
    /// # Panics
    /// If `index` is not below the shape's `n`.
    pub fn get(&self, index: u16) -> &[u8] {
        &self.bytes[usize::from(index) * self.share_len..][..self.share_len]
    }

    /// Binds the fresh key of the `nth` message to its payload. Call it last, before the key is stored.
    ///
    /// # Panics
    /// If the shares are of fewer messages.
    pub fn bind(&self, nth: usize, key: &mut Key) {
        key.bind(&self.digests[nth]);
    }
}

impl fmt::Debug for Shares {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Shares({} of {} bytes, redacted)", self.bytes.len() / self.share_len, self.share_len)
    }
}

/// What the code makes one message's shares of.
pub(crate) struct Fragments<'a> {
    /// The key's, or all those of a short sharing.
    first: Cow<'a, [u8]>,
    /// A short sharing has none in the clear.
    rest: Option<Packed<'a>>,
    pub digest: blake3::Hash,
}

impl<'a> Fragments<'a> {
    /// For a shape that has been checked.
    pub fn new(
        threads: Threads,
        (shape, key): (&Shape, &'a Key),
        envelope: &Envelope,
        body: &'a [u8],
    ) -> Result<Self, Error> {
        let payload = payload::pack(threads, (shape, key), envelope, body)?;
        let (key, digest) = (key.fragments_for(shape, &payload.digest)?, payload.digest);
        Ok(match shape.kind() {
            SharingKind::Full => Self { first: key.into(), rest: Some(payload), digest },
            SharingKind::Short => Self { first: short::encrypt(shape, key, &payload).into(), rest: None, digest },
        })
    }

    pub fn iter(&self, shape: &Shape) -> impl Iterator<Item = &[u8]> {
        let len = shape.fragment_len();
        self.first.chunks(len).chain(self.rest.iter().flat_map(move |it| it.fragments(len))).take(shape.needed())
    }
}

/// Makes every share. The same arguments give the same bytes on every machine and in every version.
pub fn split(shape: &Shape, key: &Key, envelope: &Envelope, body: &[u8]) -> Result<Shares, Error> {
    Threads::Current.split(shape, key, envelope, body)
}

/// Rebuilds a message from at least `z + k` shares, given with their indices in any order, and checks its digest.
pub fn join(shape: &Shape, shares: &[(u16, &[u8])]) -> Result<(Envelope, Vec<u8>), Error> {
    Threads::Current.join(shape, shares)
}

impl Threads<'_> {
    /// [`split`], on these threads.
    pub fn split(self, shape: &Shape, key: &Key, envelope: &Envelope, body: &[u8]) -> Result<Shares, Error> {
        let codec = shape.checked_codec()?;
        let fragments = Fragments::new(self, (shape, key), envelope, body)?;
        let bytes = codec.encode(self, shape, &Vec::from_iter(fragments.iter(shape)));
        Ok(Shares { bytes, share_len: shape.fragment_len(), digests: vec![fragments.digest] })
    }

    /// [`join`], on these threads.
    pub fn join(self, shape: &Shape, shares: &[(u16, &[u8])]) -> Result<(Envelope, Vec<u8>), Error> {
        let codec = shape.checked_codec()?;
        payload::unpack(self, shape, codec.decode(self, shape, &choose(shape, shares)?))
            .map(|it| (it.envelope, it.body))
    }
}

/// Checks all the shares, and keeps the `z + k` with the lowest indices, in order.
pub(crate) fn choose<'a>(shape: &Shape, shares: &[Share<'a>]) -> Result<Vec<Share<'a>>, Error> {
    let mut by_index = vec![None; shape.n.into()];
    for &(index, bytes) in shares {
        let place = by_index.get_mut(usize::from(index)).ok_or(Error::IndexOutOfRange { index, n: shape.n })?;
        if bytes.len() != shape.fragment_len() {
            return Err(Error::WrongShareLen { index, len: bytes.len(), expected: shape.fragment_len() });
        }
        if place.replace((index, bytes)).is_some() {
            return Err(Error::DuplicateIndex(index));
        }
    }
    if shares.len() < shape.needed() {
        return Err(Error::TooFewShares { have: shares.len(), needed: shape.needed() });
    }
    Ok(by_index.into_iter().flatten().take(shape.needed()).collect())
}
