//! Ramp sharing over GF(2^16), on `reed-solomon-simd`.
//!
//! Key and payload fragments are the originals of a Reed-Solomon code. The shares are the `z` key fragments, then
//! `n - z` recovery fragments: the payload fragments are never sent. Any `z` shares and the `k` payload fragments
//! determine the key, so for each payload every value of those shares comes from exactly one key.

use super::Share;
use super::band::Band;
use crate::Shape;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use std::borrow::Cow;
use std::ops::Range;

/// The library refuses only counts, lengths and indices, and the callers have checked all of those.
const CHECKED: &str = "the shape and the shares were checked";

/// The library's working memory for one strip of columns, whatever shape a peer claims.
const WORK_BYTES: usize = 4 << 20;

pub fn encode(shape: &Shape, fragments: &[&[u8]], mut shares: Band) {
    let mut encoder = ReedSolomonEncoder::new(shape.needed(), recovery_count(shape), 2).expect(CHECKED);
    for (columns, in_band) in strips(shape, shares.columns) {
        encoder.reset(shape.needed(), recovery_count(shape), columns.len()).expect(CHECKED);
        for fragment in fragments {
            encoder.add_original_shard(padded(fragment, columns.clone())).expect(CHECKED);
        }
        let encoded = encoder.encode().expect(CHECKED);
        let key = fragments[..shape.z.into()].iter().map(|fragment| &fragment[columns.clone()]);
        for (share, bytes) in shares.fragments.iter_mut().zip(key.chain(encoded.recovery_iter())) {
            share[in_band.clone()].copy_from_slice(bytes);
        }
    }
}

fn padded(fragment: &[u8], columns: Range<usize>) -> Cow<'_, [u8]> {
    let with_zeros = || {
        let mut bytes = fragment.get(columns.start..).unwrap_or_default().to_vec();
        bytes.resize(columns.len(), 0);
        Cow::Owned(bytes)
    };
    fragment.get(columns.clone()).map_or_else(with_zeros, Cow::Borrowed)
}

pub fn decode(shape: &Shape, shares: &[Share], mut payload: Band) {
    let mut decoder = ReedSolomonDecoder::new(shape.needed(), recovery_count(shape), 2).expect(CHECKED);
    for (columns, in_band) in strips(shape, payload.columns) {
        decoder.reset(shape.needed(), recovery_count(shape), columns.len()).expect(CHECKED);
        for &(index, bytes) in shares {
            match index.checked_sub(shape.z) {
                None => decoder.add_original_shard(index.into(), &bytes[columns.clone()]),
                Some(recovery) => decoder.add_recovery_shard(recovery.into(), &bytes[columns.clone()]),
            }
            .expect(CHECKED);
        }
        let decoded = decoder.decode().expect(CHECKED);
        for (original, fragment) in (shape.z.into()..).zip(&mut payload.fragments) {
            fragment[in_band.clone()].copy_from_slice(decoded.restored_original(original).expect(CHECKED));
        }
    }
}

/// Each strip's columns, counted from the start of a fragment and from the start of the band. The library codes each
/// 64-byte block apart from the others, so strips of whole blocks change no share.
fn strips(shape: &Shape, band: Range<usize>) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
    let width = WORK_BYTES / (2 * usize::from(shape.n).next_power_of_two());
    (0..band.len()).step_by(width).map(move |start| {
        let end = band.len().min(start + width);
        (band.start + start..band.start + end, start..end)
    })
}

fn recovery_count(shape: &Shape) -> usize {
    (shape.n - shape.z).into()
}
