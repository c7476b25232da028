//! How long messages took, as a histogram that every office cuts at the same bounds, so that any number of them merge.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Eight buckets for each doubling put a bucket's middle within a sixteenth of all that it counts.
const FINE_BITS: u32 = 3;

/// The buckets that are not empty, in order, each with its count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct Waits(Vec<(u8, u32)>);

impl Waits {
    /// They reach 49 days, and the last one counts all that is longer.
    pub const BUCKETS: usize = (33 - FINE_BITS as usize) << FINE_BITS;

    pub fn bucket_of(wait: Duration) -> usize {
        let ms = u32::try_from(wait.as_millis()).unwrap_or(u32::MAX);
        let shift = (ms | 1).ilog2().saturating_sub(FINE_BITS);
        ((shift << FINE_BITS) + (ms >> shift)) as usize
    }

    fn middle_ms(bucket: u8) -> u64 {
        let shift = (u32::from(bucket) >> FINE_BITS).saturating_sub(1);
        (u64::from(u32::from(bucket) - (shift << FINE_BITS)) << shift) + (1 << shift) / 2
    }

    pub fn from_counts(counts: [u32; Self::BUCKETS]) -> Self {
        Self((0..=u8::MAX).zip(counts).filter(|(_, count)| *count > 0).collect())
    }

    pub fn merged<'a>(all: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut counts = [0u32; Self::BUCKETS];
        for &(bucket, count) in all.into_iter().flat_map(|waits| &waits.0) {
            counts.get_mut(usize::from(bucket)).into_iter().for_each(|sum| *sum = sum.saturating_add(count));
        }
        Self::from_counts(counts)
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|(_, count)| u64::from(*count)).sum()
    }

    /// The wait that so many of a hundred messages did not exceed. `None` if there were none.
    pub fn percentile_ms(&self, percent: u8) -> Option<u64> {
        let (rank, mut passed) = ((self.count() * u64::from(percent)).div_ceil(100).max(1), 0);
        self.0.iter().find_map(|&(bucket, count)| {
            passed += u64::from(count);
            (passed >= rank).then(|| Self::middle_ms(bucket))
        })
    }

    pub(super) fn is_sound(&self) -> bool {
        self.0.is_sorted_by(|a, b| a.0 < b.0) && self.0.last().is_none_or(|last| usize::from(last.0) < Self::BUCKETS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn histogram(waits_ms: &[u64]) -> Waits {
        let mut counts = [0; Waits::BUCKETS];
        waits_ms.iter().for_each(|ms| counts[Waits::bucket_of(Duration::from_millis(*ms))] += 1);
        Waits::from_counts(counts)
    }

    #[test]
    fn merged_percentiles_are_within_a_sixteenth_of_the_true_ones_however_uneven_the_offices() {
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let office = |_| {
                let (typical, messages) = (1u64 << rng.u32(..28), 1usize << rng.u32(..10));
                Vec::from_iter((0..messages).map(|_| rng.u64(typical / 2..typical * 8)))
            };
            let offices = Vec::from_iter((0..20).map(office));
            let merged = Waits::merged(&Vec::from_iter(offices.iter().map(|waits| histogram(waits))));
            let mut all = offices.concat();
            all.sort_unstable();
            assert!(merged.is_sound() && merged.count() == all.len() as u64);
            for percent in [50, 99] {
                let (told, truth) =
                    (merged.percentile_ms(percent), all[(all.len() * percent as usize).div_ceil(100) - 1]);
                assert!(told.unwrap().abs_diff(truth) * 16 <= truth, "{told:?} for {truth}, with seed {seed}");
            }
        }
    }

    #[test]
    fn no_wait_is_too_short_or_too_long_and_no_mail_has_no_percentile() {
        let percentiles = [&[][..], &[0], &[u64::MAX]].map(|waits| histogram(waits).percentile_ms(99));
        assert_eq!(percentiles, [None, Some(0), Some(31 << 27)]);
    }
}
