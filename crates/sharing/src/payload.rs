//! The bytes that are shared. All that depends on a message's content lives in here, out of the relays' sight.
//!
//! ```text
//! digest: 32 | body length: u32 LE | envelope length: u16 LE | envelope | body | zeros
//! ```
//!
//! The digest is BLAKE3 of the two lengths, the envelope and the body. The envelope's first field may be a signature.

use crate::limits::{DIGEST_LEN, HEADER_LEN, MAX_BODY, MAX_PARCEL, MIN_PAYLOAD, SIGNATURE_LEN};
use crate::{Envelope, Error, Key, Shape, SharingKind, Threads, is_readable, short};
use splitmesh_planted::{Bug, is_planted};

/// The kind and the length of the signature's field.
const SIGNATURE: [u8; 2] = [13, SIGNATURE_LEN as u8];

/// How many bytes must be shared to carry this envelope and a body of `body_len` bytes.
pub fn payload_len(envelope: &Envelope, body_len: usize) -> usize {
    (HEADER_LEN + envelope.encoded_len()).saturating_add(body_len).max(MIN_PAYLOAD)
}

/// The same under a key that has a signature.
pub fn signed_payload_len(envelope: &Envelope, body_len: usize) -> usize {
    payload_len(envelope, body_len.saturating_add(SIGNATURE.len() + SIGNATURE_LEN))
}

/// Stands for all of a message's content in its signature.
pub fn hash_to_sign(threads: Threads, envelope: &Envelope, body: &[u8]) -> Result<[u8; 32], Error> {
    Ok(hash_of(threads, &envelope.encode()?, body))
}

/// The fields are taken as they came, so those that a reader skips are signed too.
fn hash_of(threads: Threads, fields: &[u8], body: &[u8]) -> [u8; 32] {
    threads.hash(&[&(fields.len() as u16).to_le_bytes(), fields].concat(), body).into()
}

pub struct Unpacked {
    pub envelope: Envelope,
    pub body: Vec<u8>,
    /// Its [`hash_to_sign`], and the signature that it came with. Nobody has checked that yet.
    pub signed: Option<([u8; 32], [u8; SIGNATURE_LEN])>,
}

fn check_len(envelope: &Envelope, body_len: usize) -> Result<(), Error> {
    let most = if envelope.is_parcel() { MAX_PARCEL } else { MAX_BODY };
    if body_len > most { Err(Error::BodyTooLarge(body_len)) } else { Ok(()) }
}

/// A payload, in which most of the body is not copied.
pub(crate) struct Packed<'a> {
    /// Whole fragments, unless the body ends in them.
    head: Vec<u8>,
    rest: &'a [u8],
    pub digest: blake3::Hash,
}

impl Packed<'_> {
    /// Endless. The padding is left out, so the last fragments are short or empty.
    pub fn fragments(&self, len: usize) -> impl Iterator<Item = &[u8]> {
        self.head.chunks(len).chain(self.rest.chunks(len)).chain(std::iter::repeat(&[][..]))
    }
}

pub(crate) fn pack<'a>(
    threads: Threads,
    (shape, key): (&Shape, &Key),
    envelope: &Envelope,
    body: &'a [u8],
) -> Result<Packed<'a>, Error> {
    check_len(envelope, body.len())?;
    let signature = key.signed(shape).map_or(Vec::new(), |signed| [&SIGNATURE[..], &signed.signature].concat());
    let (len, capacity) = (payload_len(envelope, signature.len() + body.len()), shape.capacity());
    let fields = [signature, envelope.encode()?].concat();
    if len > capacity {
        return Err(Error::PayloadDoesNotFit { len, capacity });
    }
    let described = [&(body.len() as u32).to_le_bytes()[..], &(fields.len() as u16).to_le_bytes(), &fields].concat();
    let body_start = DIGEST_LEN + described.len();
    let (first, rest) =
        body.split_at(body.len().min(body_start.next_multiple_of(shape.payload_columns()) - body_start));
    let digest = threads.hash(&described, body);
    Ok(Packed { head: [digest.as_bytes(), &described[..], first].concat(), rest, digest })
}

/// Checks the payload in a sharing's decoded fragments, and turns their buffer into the body.
pub(crate) fn unpack(threads: Threads, shape: &Shape, fragments: Vec<u8>) -> Result<Unpacked, Error> {
    let mut payload = match shape.kind() {
        SharingKind::Full => fragments,
        SharingKind::Short => short::decrypt(shape, fragments),
    };
    // Lengths that point outside the payload can only be the noise of a wrong decoding.
    let (body_start, body_end) = body_bounds(&payload).ok_or(Error::DigestMismatch)?;
    let intact = threads.hash(&[], &payload[DIGEST_LEN..body_end]) == payload[..DIGEST_LEN];
    if !intact && !is_planted(Bug::SkipTagsAndDigest) {
        return Err(Error::DigestMismatch);
    }
    let mut envelope = Envelope::decode(&payload[HEADER_LEN..body_start]).ok_or(Error::MalformedEnvelope)?;
    check_len(&envelope, body_end - body_start)?;
    if !is_readable(&envelope, &payload[body_start..body_end]) {
        return Err(Error::MalformedEnvelope);
    }
    envelope.commit(threads, &payload[body_start..body_end]);
    let signed = payload[HEADER_LEN..body_start].strip_prefix(&SIGNATURE).and_then(<[u8]>::split_first_chunk);
    let signed =
        signed.map(|(signature, fields)| (hash_of(threads, fields, &payload[body_start..body_end]), *signature));
    payload.truncate(body_end);
    payload.drain(..body_start);
    Ok(Unpacked { envelope, body: payload, signed })
}

fn body_bounds(payload: &[u8]) -> Option<(usize, usize)> {
    let (body_len, rest) = payload.get(DIGEST_LEN..)?.split_first_chunk()?;
    let start = HEADER_LEN + usize::from(u16::from_le_bytes(*rest.first_chunk()?));
    let end = start.checked_add(u32::from_le_bytes(*body_len) as usize)?;
    (end <= payload.len()).then_some((start, end))
}
