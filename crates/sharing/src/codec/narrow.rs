//! Ramp sharing over GF(2^8).
//!
//! Each column of bytes is a polynomial: the key fragments are its `z` lowest coefficients, in the basis of
//! [`fft`], and the payload fragments its next `k`. Share `i` is its value at `POINT[i]`. The key's part is a
//! uniform polynomial of degree below `z`, so its values at any `z` points are uniform, and mask the payload's.

use super::band::Band;
use super::gf256::{EXP, POINT_LOG, UNITS};
use super::strip::{self, Factor, Row};
use super::{Share, fft};
use crate::Shape;
use fearless_simd::{Level, dispatch, prelude::*};

pub fn encode(level: Level, fragments: &[&[u8]], shares: Band) {
    dispatch!(level, simd => encode_strips(simd, fragments, shares));
}

pub fn decode(level: Level, shape: &Shape, shares: &[Share], payload: Band) {
    let gaps = Gaps::among(shares);
    dispatch!(level, simd => decode_strips(simd, shape, shares, &gaps, payload));
}

#[inline(always)]
fn encode_strips<S: Simd>(simd: S, fragments: &[&[u8]], mut shares: Band) {
    let n = shares.fragments.len();
    let mut rows = vec![strip::zero(simd); n.next_power_of_two()];
    for column in shares.columns.clone().step_by(strip::row_len::<S>()) {
        for (row, fragment) in rows.iter_mut().zip(fragments) {
            strip::load(simd, fragment.get(column..).unwrap_or_default(), row);
        }
        rows[fragments.len()..].fill(strip::zero(simd));
        fft::evaluate(simd, &mut rows, n);
        store_strip::<S>(&rows, column, &mut shares);
    }
}

#[inline(always)]
fn decode_strips<S: Simd>(simd: S, shape: &Shape, shares: &[Share], gaps: &Gaps, mut payload: Band) {
    let mut rows = vec![strip::zero(simd); gaps.weights.len()];
    for column in payload.columns.clone().step_by(strip::row_len::<S>()) {
        gaps.fill(simd, shares, column, &mut rows);
        let rows = &mut rows[..gaps.wanted];
        for &(index, bytes) in shares.iter().take_while(|share| usize::from(share.0) < gaps.wanted) {
            strip::load(simd, &bytes[column..], &mut rows[usize::from(index)]);
        }
        fft::interpolate(simd, rows, gaps.wanted);
        store_strip::<S>(&rows[shape.needed() - shape.payload_fragments()..], column, &mut payload);
    }
}

#[inline(always)]
fn store_strip<S: Simd>(rows: &[Row<S>], column: usize, band: &mut Band) {
    for (row, fragment) in rows.iter().zip(&mut band.fragments) {
        strip::store::<S>(row, &mut fragment[column - band.columns.start..]);
    }
}

/// Finds the polynomial `f`'s values at the points for which there is no share.
///
/// Let `e` be the polynomial whose roots are those points. `f·e` is known everywhere, since it is zero at them,
/// and there its derivative is `f·e'`.
struct Gaps {
    /// The points without a share, rising.
    missing: Vec<usize>,
    /// For each point of the transform: `e` where there is a share, and `1/e'` where there is none.
    weights: Vec<u8>,
    /// The values at this many leading points are enough to interpolate `f`.
    wanted: usize,
    /// One past the last share.
    end: usize,
}

impl Gaps {
    fn among(shares: &[Share]) -> Gaps {
        let end = shares.last().map_or(0, |share| usize::from(share.0) + 1);
        let mut is_missing = vec![1; end.next_power_of_two()];
        for &(index, _) in shares {
            is_missing[usize::from(index)] = 0;
        }
        let missing: Vec<_> = (0..is_missing.len()).filter(|&point| is_missing[point] == 1).collect();
        // The logarithm of a product of differences is a sum over the missing points of POINT_LOG[point ^ missing].
        let mut logs = xor_convolution(is_missing, &POINT_LOG);
        for &point in &missing {
            logs[point] = -logs[point];
        }
        let weights = logs.iter().map(|log| EXP[log.rem_euclid(UNITS as i64) as usize]).collect();
        Gaps { missing, weights, wanted: shares.len().next_power_of_two(), end }
    }

    /// Leaves `f`'s value in the row of each wanted point that has no share, and noise in the other rows.
    #[inline(always)]
    fn fill<S: Simd>(&self, simd: S, shares: &[Share], column: usize, rows: &mut [Row<S>]) {
        let to_fill = &self.missing[..self.missing.partition_point(|&point| point < self.wanted)];
        let Some(last) = to_fill.last() else { return };
        for &(index, bytes) in shares {
            let point = usize::from(index);
            strip::load(simd, &bytes[column..], &mut rows[point]);
            Factor::new(simd, self.weights[point]).scale(&mut rows[point]);
        }
        for &point in &self.missing {
            rows[point] = strip::zero(simd);
        }
        fft::interpolate(simd, rows, self.end);
        fft::differentiate(simd, rows);
        fft::evaluate(simd, rows, last + 1);
        for &point in to_fill {
            Factor::new(simd, self.weights[point]).scale(&mut rows[point]);
        }
    }
}

/// For each `i`, the sum over `j` of `a[j] * b[i ^ j]`.
fn xor_convolution(mut a: Vec<i64>, b: &[u8]) -> Vec<i64> {
    let mut b: Vec<_> = b[..a.len()].iter().map(|&value| i64::from(value)).collect();
    walsh_hadamard(&mut a);
    walsh_hadamard(&mut b);
    a.iter_mut().zip(&b).for_each(|(a, b)| *a *= b);
    walsh_hadamard(&mut a);
    a.iter_mut().for_each(|a| *a >>= b.len().ilog2());
    a
}

fn walsh_hadamard(values: &mut [i64]) {
    for half in (0..values.len().ilog2()).map(|layer| 1 << layer) {
        for block in values.chunks_exact_mut(2 * half) {
            let (lows, highs) = block.split_at_mut(half);
            for (low, high) in lows.iter_mut().zip(highs) {
                (*low, *high) = (*low + *high, *low - *high);
            }
        }
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;
    use crate::Threads;
    use crate::codec::band;

    #[test]
    fn every_instruction_set_of_this_processor_gives_the_same_bytes() {
        let best = Level::new();
        let lesser = [best.as_avx2().map(Level::Avx2), best.as_sse4_2().map(Level::Sse4_2), Some(Level::baseline())];
        let shape = Shape::new(240, 46, 168, 100_000).unwrap();
        let mut bytes = vec![0; shape.needed() * shape.fragment_len()];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let (fragments, payload) = (Vec::from_iter(bytes.chunks(shape.fragment_len())), &bytes[shape.key_len()..]);
        let encoded = |level| band::fill(Threads::Current, &shape, shape.n, |shares| encode(level, &fragments, shares));
        let shares = encoded(best);
        let arrived: Vec<_> = (0..).zip(shares.chunks(shape.fragment_len())).skip(26).collect();
        for level in lesser.into_iter().flatten() {
            assert!(encoded(level) == shares, "{level:?}");
            let decoded =
                band::fill(Threads::Current, &shape, shape.k, |payload| decode(level, &shape, &arrived, payload));
            assert!(decoded == payload, "{level:?}");
        }
    }
}
