//! The sums on rates that both directions need.

use crate::Time;
use crate::tuning::RateTuning;

/// How much a rate rises next. It grows for as long as rises bring no queue.
#[derive(Clone, Copy)]
pub struct Rise {
    pub percent: u32,
}

impl Rise {
    pub const DOUBLE: Self = Self { percent: 100 };

    pub fn cautious(tuning: &RateTuning) -> Self {
        Self { percent: tuning.first_rise_percent }
    }

    pub fn apply(&mut self, kbit_s: u32) -> u32 {
        let risen = kbit_s.saturating_add(percent_of(kbit_s, self.percent).max(1));
        self.percent = (self.percent * 2).min(Self::DOUBLE.percent);
        risen
    }
}

pub fn percent_of(kbit_s: u32, percent: u32) -> u32 {
    u32::try_from(u64::from(kbit_s) * u64::from(percent) / 100).unwrap_or(u32::MAX)
}

pub fn kbit_s(bytes: u64, time: Time) -> u32 {
    u32::try_from(u128::from(bytes) * 8_000_000 / time.as_nanos().max(1)).unwrap_or(u32::MAX)
}

/// The bytes until the next probe. A fixed step could keep landing on the same few relays.
pub fn probe_spacing(kbit_s: u32, interval: Time, tuning: &RateTuning, rng: &mut fastrand::Rng) -> u64 {
    let mean = (u64::from(kbit_s) * interval.as_millis() as u64 / 8).max(tuning.least_probe_bytes);
    rng.u64(mean / 2..=mean * 3 / 2)
}
