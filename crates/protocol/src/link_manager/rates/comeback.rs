//! Brings a rate back after the fault that lowered it. Only a rate that is the limit can rise by measurement, so any
//! other returns by time. What is proven stays low meanwhile, and so a link that is still slow is soon found out.

use super::controller::percent_of;
use crate::Time;
use crate::pacer::kbit_s;
use crate::tuning::RateTuning;

/// With this share of a rate in use, measurement will raise it if the link allows.
const BUSY_PERCENT: u32 = 75;
/// A rate this close to its usual one is left to measurement.
const NEAR_PERCENT: u32 = 85;
/// Each return that soon meets a queue again makes the next wait this many times as long.
const GROWTH: u32 = 4;

/// A rate and how it was rising. `None` is no limit.
#[derive(Clone, Copy)]
pub(super) struct Course {
    pub kbit_s: Option<u32>,
    pub failed_kbit_s: u32,
    pub rise_percent: u32,
}

#[derive(Default)]
pub(super) struct Comeback {
    /// From before the fall, for as long as the rate is under it.
    usual: Option<Course>,
    /// Since when all has been calm, and the bytes that had crossed the link by then.
    calm_since: Option<(Time, u64)>,
    /// When the rate last returned, and from what, until the link has clearly carried more.
    left: Option<(Time, u32)>,
    failures: u32,
}

impl Comeback {
    pub fn on_fall(&mut self, now: Time, from: Course, tuning: &RateTuning) {
        self.usual.get_or_insert(from);
        if let Some((returned_at, _)) = self.left.take() {
            let is_soon = now < returned_at + self.wait(tuning) * GROWTH.pow(2);
            self.failures = if is_soon { self.failures + 1 } else { 0 };
        }
    }

    fn wait(&self, tuning: &RateTuning) -> Time {
        let [shortest, longest] = tuning.comeback;
        shortest.saturating_mul(GROWTH.saturating_pow(self.failures)).min(longest)
    }

    /// The fall was no fault's doing: the link is full at the best that it has ever carried.
    pub fn on_limit_found(&mut self, limit: Course) {
        self.usual = Some(limit);
    }

    /// For a round of prompt pongs, and the rate that followed it.
    pub fn on_clear(&mut self, delivered_kbit_s: u32, kbit_s: Option<u32>) {
        self.usual.take_if(|usual| kbit_s.unwrap_or(u32::MAX) >= usual.kbit_s.unwrap_or(u32::MAX));
        if self.left.take_if(|(_, left)| delivered_kbit_s / 2 > *left).is_some() {
            self.failures = 0;
        }
    }

    pub fn is_awaited(&self) -> bool {
        self.usual.is_some()
    }

    /// Whether the rate has fallen from more than this, and has yet to come back.
    pub fn is_from_over(&self, kbit_s: u32) -> bool {
        self.usual.is_some_and(|usual| usual.kbit_s.is_none_or(|usual| usual > kbit_s))
    }

    pub fn put_off(&mut self) {
        self.calm_since = None;
    }

    /// The course to return to, once it is time. `bytes` have crossed the link since the start.
    pub fn take(
        &mut self,
        now: Time,
        bytes: u64,
        rate_kbit_s: u32,
        is_shared: bool,
        tuning: &RateTuning,
    ) -> Option<Course> {
        self.usual.filter(|usual| rate_kbit_s < percent_of(usual.kbit_s.unwrap_or(u32::MAX), NEAR_PERCENT))?;
        let (since, before) = *self.calm_since.get_or_insert((now, bytes));
        // Beside another flow's queue, the lower rate may be this office's fair part.
        if now < since + self.wait(tuning) * if is_shared { GROWTH } else { 1 } {
            return None;
        }
        self.calm_since = Some((now, bytes));
        if kbit_s(bytes - before, now - since) >= percent_of(rate_kbit_s, BUSY_PERCENT) {
            return None;
        }
        self.left = Some((now, rate_kbit_s));
        self.usual.take()
    }
}
