//! Paces bytes to a link's rate, so that the queue stays in the office, where its order can be chosen.

use crate::Time;

#[derive(Clone, Debug)]
pub(crate) struct Pacer {
    kbit_s: Option<u32>,
    ahead: Time,
    free_at: Time,
}

impl Pacer {
    /// It is full once it holds `ahead` of sending time. Without a rate it never is.
    pub fn new(kbit_s: Option<u32>, ahead: Time) -> Self {
        Self { kbit_s, ahead, free_at: Time::ZERO }
    }

    pub fn kbit_s(&self) -> Option<u32> {
        self.kbit_s
    }

    pub fn set_rate(&mut self, kbit_s: Option<u32>) {
        self.kbit_s = kbit_s;
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        self.free_at = self.free_at.max(now) + self.kbit_s.map_or(Time::ZERO, |rate| time_to_send(bytes, rate));
    }

    pub fn is_full(&self, now: Time) -> bool {
        self.free_at >= now + self.ahead
    }

    /// When a full pacer should be fed again.
    pub fn refill_at(&self) -> Time {
        self.free_at.saturating_sub(self.ahead / 4)
    }

    /// When it is no more than `burst` behind.
    pub fn ready_at(&self, burst: Time) -> Time {
        self.free_at.saturating_sub(burst)
    }

    /// When all that it was charged will have left.
    pub fn free_at(&self) -> Time {
        self.free_at
    }
}

pub(crate) fn time_to_send(bytes: usize, kbit_s: u32) -> Time {
    Time::from_nanos(bytes as u64 * 8_000_000 / u64::from(kbit_s.max(1)))
}

/// What a link carries in `time`.
pub(crate) fn bytes_in(time: Time, kbit_s: u32) -> usize {
    usize::try_from(time.as_micros() * u128::from(kbit_s) / 8000).unwrap_or(usize::MAX)
}
