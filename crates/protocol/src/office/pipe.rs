//! Paces bytes to a link's rate, so that the queue stays here, where its order can be chosen.

use crate::Time;

/// How much is handed over ahead of the link. More means fewer wake-ups, and a longer wait for urgent frames.
const AHEAD: Time = Time::from_millis(16);
const REFILL_AT: Time = Time::from_millis(4);

#[derive(Default)]
pub(super) struct Pipe {
    pub kbit_s: Option<u32>,
    /// What was getting through while a long queue stood somewhere on the way.
    pub measured_kbit_s: Option<u32>,
    free_at: Time,
}

impl Pipe {
    pub fn new(kbit_s: Option<u32>) -> Self {
        Self { kbit_s, ..Self::default() }
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        let rate = self.kbit_s.into_iter().chain(self.measured_kbit_s).min();
        self.free_at = self.free_at.max(now) + rate.map_or(Time::ZERO, |rate| time_to_send(bytes, rate));
    }

    /// The queue has gone, so there may be room for more.
    pub fn speed_up(&mut self) {
        self.measured_kbit_s = self.measured_kbit_s.and_then(|rate| rate.checked_add(rate / 4));
    }

    pub fn is_full(&self, now: Time) -> bool {
        self.free_at >= now + AHEAD
    }

    pub fn refill_at(&self) -> Time {
        self.free_at.saturating_sub(REFILL_AT)
    }

    /// When it is no more than `burst` behind.
    pub fn ready_at(&self, burst: Time) -> Time {
        self.free_at.saturating_sub(burst)
    }

    pub fn free_at(&self) -> Time {
        self.free_at
    }
}

pub(super) fn time_to_send(bytes: usize, kbit_s: u32) -> Time {
    Time::from_nanos(bytes as u64 * 8_000_000 / u64::from(kbit_s.max(1)))
}
