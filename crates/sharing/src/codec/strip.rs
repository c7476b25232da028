//! Vector arithmetic on a strip: the same few columns of every fragment, small enough to stay in cache.
//!
//! Everything here is inlined so that it is compiled with the instruction set that the caller chose. Products come
//! from byte shuffles of two 16-byte tables, so no secret byte picks a branch or a cache line.

use super::gf256::NIBBLE_PRODUCTS;
use fearless_simd::{prelude::*, u8x16};

const VECTORS_PER_ROW: usize = 4;

/// One fragment's part of a strip.
pub type Row<S> = [<S as Simd>::u8s; VECTORS_PER_ROW];

pub const fn row_len<S: Simd>() -> usize {
    VECTORS_PER_ROW * S::u8s::LEN
}

#[inline(always)]
pub fn zero<S: Simd>(simd: S) -> Row<S> {
    [S::u8s::splat(simd, 0); VECTORS_PER_ROW]
}

/// Reads a row from the start of `bytes`, with zeros past their end.
#[inline(always)]
pub fn load<S: Simd>(simd: S, bytes: &[u8], row: &mut Row<S>) {
    if let Some(whole) = bytes.get(..row_len::<S>()) {
        for (at, vector) in row.iter_mut().enumerate() {
            *vector = S::u8s::from_slice(simd, &whole[at * S::u8s::LEN..][..S::u8s::LEN]);
        }
        return;
    }
    for (at, vector) in row.iter_mut().enumerate() {
        let rest = bytes.get(at * S::u8s::LEN..).unwrap_or_default();
        if let Some(whole) = rest.get(..S::u8s::LEN) {
            *vector = S::u8s::from_slice(simd, whole);
        } else {
            *vector = S::u8s::splat(simd, 0);
            vector.as_mut_slice()[..rest.len()].copy_from_slice(rest);
        }
    }
}

/// Writes as much of a row as fits at the start of `bytes`.
#[inline(always)]
pub fn store<S: Simd>(row: &Row<S>, bytes: &mut [u8]) {
    if let Some(whole) = bytes.get_mut(..row_len::<S>()) {
        for (at, vector) in row.iter().enumerate() {
            vector.store_slice(&mut whole[at * S::u8s::LEN..][..S::u8s::LEN]);
        }
        return;
    }
    for (vector, chunk) in row.iter().zip(bytes.chunks_mut(S::u8s::LEN)) {
        if chunk.len() == S::u8s::LEN {
            vector.store_slice(chunk);
        } else {
            chunk.copy_from_slice(&vector.as_slice()[..chunk.len()]);
        }
    }
}

/// A field element, ready to multiply vectors.
#[derive(Clone, Copy)]
pub struct Factor<S: Simd> {
    low: S::u8s,
    high: S::u8s,
}

impl<S: Simd> Factor<S> {
    #[inline(always)]
    pub fn new(simd: S, element: u8) -> Self {
        let [low, high] = NIBBLE_PRODUCTS[usize::from(element)];
        Factor {
            low: S::u8s::block_splat(u8x16::load_array(simd, low)),
            high: S::u8s::block_splat(u8x16::load_array(simd, high)),
        }
    }

    #[inline(always)]
    pub fn times(self, vector: S::u8s) -> S::u8s {
        self.low.swizzle_dyn_within_blocks(vector & 0x0f) ^ self.high.swizzle_dyn_within_blocks(vector >> 4)
    }

    #[inline(always)]
    pub fn scale(self, row: &mut Row<S>) {
        for vector in row {
            *vector = self.times(*vector);
        }
    }
}
