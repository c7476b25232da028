//! Ramp sharing over GF(2^16), on `reed-solomon-simd`.
//!
//! Key and payload pieces are the originals of a Reed-Solomon code. The shares are the `z` key pieces, then
//! `n - z` recovery pieces: the payload pieces are never sent. Any `z` shares and the `k` payload pieces
//! determine the key, so for each payload every value of those shares comes from exactly one key.

use super::Share;
use crate::Shape;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

/// The library refuses only counts, lengths and indices, and the callers have checked all of those.
const CHECKED: &str = "the shape and the shares were checked";

pub fn encode(shape: &Shape, key: &[u8], payload: &[u8]) -> Vec<u8> {
    let len = shape.piece_len();
    let mut encoder = ReedSolomonEncoder::new(shape.needed(), recovery_count(shape), len).expect(CHECKED);
    for piece in key.chunks(len).chain(payload.chunks(len)) {
        encoder.add_original_shard(piece).expect(CHECKED);
    }
    let mut shares = Vec::with_capacity(usize::from(shape.n) * len);
    shares.extend(key);
    encoder.encode().expect(CHECKED).recovery_iter().for_each(|piece| shares.extend(piece));
    shares
}

pub fn decode(shape: &Shape, shares: &[Share]) -> Vec<u8> {
    let mut decoder = ReedSolomonDecoder::new(shape.needed(), recovery_count(shape), shape.piece_len()).expect(CHECKED);
    for &(index, bytes) in shares {
        match index.checked_sub(shape.z) {
            None => decoder.add_original_shard(index.into(), bytes),
            Some(recovery) => decoder.add_recovery_shard(recovery.into(), bytes),
        }
        .expect(CHECKED);
    }
    let restored = decoder.decode().expect(CHECKED);
    let mut payload = Vec::with_capacity(shape.capacity());
    for piece in shape.z.into()..shape.needed() {
        payload.extend(restored.restored_original(piece).expect(CHECKED));
    }
    payload
}

fn recovery_count(shape: &Shape) -> usize {
    (shape.n - shape.z).into()
}
