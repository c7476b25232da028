//! A body that its sender asked to have compressed: one Zstandard frame, and zeros up to a power of two.
//!
//! It is compressed once, before it is stored, and expanded only for a reader. Plans, credit, mailboxes and both
//! offices' disks so see only the padded length. Nothing is shared between two messages.

use crate::{Envelope, MAX_BODY};
use zstd::zstd_safe::find_frame_compressed_size;

/// The links are far slower than this level.
const LEVEL: i32 = 9;
/// Bounds the work that a stolen office can cause with each byte.
const MOST_GROWTH: usize = 64;

/// `None` unless it comes out shorter.
pub fn compress(body: &[u8]) -> Option<Vec<u8>> {
    let mut compressed = zstd::bulk::compress(body, LEVEL).ok()?;
    let padded = compressed.len().max(body.len().div_ceil(MOST_GROWTH)).next_power_of_two();
    (padded < body.len()).then(|| {
        compressed.resize(padded, 0);
        compressed.shrink_to_fit();
        compressed
    })
}

/// `None` unless it has exactly the stated length. It never writes or sets aside more than that.
pub fn expand(compressed: &[u8], stated_len: u32) -> Option<Vec<u8>> {
    let len = stated_len as usize;
    if len <= compressed.len() || len > MAX_BODY.min(compressed.len() * MOST_GROWTH) {
        return None;
    }
    let frame = compressed.get(..find_frame_compressed_size(compressed).ok()?)?;
    zstd::bulk::decompress(frame, len).ok().filter(|body| body.len() == len)
}

/// A recipient checks this before it delivers, since a message that cannot be read would hold up its readers.
pub fn is_readable(envelope: &Envelope, body: &[u8]) -> bool {
    envelope.expanded_len.is_none_or(|len| !envelope.is_parcel() && expand(body, len).is_some())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Error, Key, OsEntropy, Shape, join, payload_len, split};

    fn rows(count: u32) -> Vec<u8> {
        (0..count).flat_map(|n| format!("{{\"household\": {n}, \"litres\": {}}},", n * n % 97).into_bytes()).collect()
    }

    #[test]
    fn only_a_power_of_two_shows_and_nothing_grows() {
        for body in [rows(10), rows(1000), rows(50_000), vec![0; MAX_BODY]] {
            let compressed = compress(&body).unwrap();
            assert!(compressed.len().is_power_of_two() && compressed.len() < body.len());
            assert_eq!(expand(&compressed, body.len() as u32), Some(body));
        }
        let mut noise = vec![0; 5000];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        assert_eq!([compress(&noise), compress(b"")], [None, None]);
    }

    #[test]
    fn a_body_that_is_not_as_stated_is_never_rebuilt() {
        let rebuilt = |expanded_len: usize, body: &[u8]| {
            let envelope = Envelope { expanded_len: Some(expanded_len as u32), ..Envelope::default() };
            let shape = Shape::new(5, 1, 4, payload_len(&envelope, body.len())).unwrap();
            let shares = split(&shape, &Key::draw(&shape, &mut OsEntropy).unwrap(), &envelope, body).unwrap();
            join(&shape, &Vec::from_iter((0..5).map(|index| (index, shares.get(index))))).map(drop)
        };
        let (len, sound) = (rows(1000).len(), compress(&rows(1000)).unwrap());
        let bomb = zstd::bulk::compress(&vec![0; MAX_BODY], 1).unwrap();
        let too_large = compress(&vec![0; MAX_BODY + 1]).unwrap();
        assert_eq!(rebuilt(len, &sound), Ok(()));
        for (len, body) in [
            (len - 1, &sound[..]),
            (len + 1, &sound),
            (len, &sound[1..]),
            (2 * bomb.len(), &bomb),
            (MAX_BODY, &bomb),
            (MAX_BODY + 1, &too_large),
        ] {
            assert_eq!(rebuilt(len, body), Err(Error::MalformedEnvelope), "{len}");
        }
    }
}
