//! Ramp sharing over GF(2^16), on `reed-solomon-simd`.
//!
//! Key and payload pieces are the originals of a Reed-Solomon code. The shares are the `z` key pieces, then
//! `n - z` recovery pieces: the payload pieces are never sent. Any `z` shares and the `k` payload pieces
//! determine the key, so for each payload every value of those shares comes from exactly one key.

use super::Share;
use crate::Shape;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use std::ops::Range;

/// The library refuses only counts, lengths and indices, and the callers have checked all of those.
const CHECKED: &str = "the shape and the shares were checked";

/// The library's working memory for one strip of columns, whatever shape a peer claims.
const WORK_BYTES: usize = 4 << 20;

pub fn encode(shape: &Shape, pieces: &mut [u8]) {
    let len = shape.piece_len();
    let mut encoder = ReedSolomonEncoder::new(shape.needed(), recovery_count(shape), 2).expect(CHECKED);
    for columns in strips(shape) {
        encoder.reset(shape.needed(), recovery_count(shape), columns.len()).expect(CHECKED);
        for piece in pieces.chunks(len).take(shape.needed()) {
            encoder.add_original_shard(&piece[columns.clone()]).expect(CHECKED);
        }
        let encoded = encoder.encode().expect(CHECKED);
        for (share, recovery) in pieces[shape.key_len()..].chunks_mut(len).zip(encoded.recovery_iter()) {
            share[columns.clone()].copy_from_slice(recovery);
        }
    }
}

pub fn decode(shape: &Shape, shares: &[Share]) -> Vec<u8> {
    let mut payload = vec![0; shape.capacity()];
    let mut decoder = ReedSolomonDecoder::new(shape.needed(), recovery_count(shape), 2).expect(CHECKED);
    for columns in strips(shape) {
        decoder.reset(shape.needed(), recovery_count(shape), columns.len()).expect(CHECKED);
        for &(index, bytes) in shares {
            match index.checked_sub(shape.z) {
                None => decoder.add_original_shard(index.into(), &bytes[columns.clone()]),
                Some(recovery) => decoder.add_recovery_shard(recovery.into(), &bytes[columns.clone()]),
            }
            .expect(CHECKED);
        }
        let decoded = decoder.decode().expect(CHECKED);
        for (original, piece) in (shape.z.into()..).zip(payload.chunks_mut(shape.piece_len())) {
            piece[columns.clone()].copy_from_slice(decoded.restored_original(original).expect(CHECKED));
        }
    }
    payload
}

/// The library codes each 64-byte block apart from the others, so strips of whole blocks change no share.
fn strips(shape: &Shape) -> impl Iterator<Item = Range<usize>> {
    let work_rows = 2 * usize::from(shape.n).next_power_of_two();
    let (width, len) = (WORK_BYTES / work_rows, shape.piece_len());
    (0..len).step_by(width).map(move |start| start..len.min(start + width))
}

fn recovery_count(shape: &Shape) -> usize {
    (shape.n - shape.z).into()
}
