//! The additive Fourier transform of Lin, Chung and Han, on a power-of-two number of rows.
//!
//! Let `s_0 = x` and `s_(i+1) = s_i^2 + s_i`. Basis polynomial `j` is the product of the `s_i` that the bits
//! of `j` select, so its degree is `j`. Row `j` holds either that polynomial's coefficient, or the value at
//! `POINT[j]`.

use super::gf256::POINT;
use super::strip::{Factor, Row, zero};
use fearless_simd::prelude::*;

/// Turns coefficients into values. Only the first `wanted` come out right.
#[inline(always)]
pub fn evaluate<S: Simd>(simd: S, rows: &mut [Row<S>], wanted: usize) {
    for layer in (0..rows.len().ilog2()).rev() {
        butterflies::<S, false>(simd, rows, layer, wanted);
    }
}

/// Turns values into coefficients. All rows after the first `non_zero` must be zero.
#[inline(always)]
pub fn interpolate<S: Simd>(simd: S, rows: &mut [Row<S>], non_zero: usize) {
    for layer in 0..rows.len().ilog2() {
        butterflies::<S, true>(simd, rows, layer, non_zero);
    }
}

/// Turns a polynomial's coefficients into its derivative's. Every `s_i` has the derivative 1, so by the
/// product rule coefficient `j` is the sum of those whose index is `j` with one more bit set.
#[inline(always)]
pub fn differentiate<S: Simd>(simd: S, rows: &mut [Row<S>]) {
    for j in 0..rows.len() {
        let mut sum = zero(simd);
        let mut clear_bits = !j & (rows.len() - 1);
        while clear_bits != 0 {
            for (sum, term) in sum.iter_mut().zip(&rows[j | 1 << clear_bits.trailing_zeros()]) {
                *sum ^= *term;
            }
            clear_bits &= clear_bits - 1;
        }
        rows[j] = sum;
    }
}

/// Splits (or merges) each block on `s_layer`, which is constant on each half of the block's points.
/// Blocks that start at or after `limit` are skipped.
#[inline(always)]
fn butterflies<S: Simd, const INVERSE: bool>(simd: S, rows: &mut [Row<S>], layer: u32, limit: usize) {
    let half = 1 << layer;
    for (number, block) in rows.chunks_exact_mut(2 * half).take(limit.div_ceil(2 * half)).enumerate() {
        let factor = Factor::new(simd, POINT[2 * number]);
        let (lows, highs) = block.split_at_mut(half);
        for (low, high) in lows.as_flattened_mut().iter_mut().zip(highs.as_flattened_mut()) {
            if INVERSE {
                *high ^= *low;
                *low ^= factor.times(*high);
            } else {
                *low ^= factor.times(*high);
                *high ^= *low;
            }
        }
    }
}
