//! A token bucket, kept as the time at which it is full again.

use crate::Time;
use crate::tuning::Rate;

#[derive(Clone, Copy, Default)]
pub(crate) struct RateLimit {
    full_at: Time,
}

impl RateLimit {
    pub fn allows(&self, now: Time, rate: Rate) -> bool {
        self.full_at + rate.interval <= now + rate.interval * rate.burst
    }

    pub fn charge(&mut self, now: Time, rate: Rate) {
        self.full_at = self.full_at.max(now) + rate.interval;
    }

    /// Charges for one, if that is allowed.
    pub fn take(&mut self, now: Time, rate: Rate) -> bool {
        self.allows(now, rate).then(|| self.charge(now, rate)).is_some()
    }
}
