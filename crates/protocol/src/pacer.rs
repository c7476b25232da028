//! Paces bytes to a link's rate, so that the queue stays in the office, where its order can be chosen.

use crate::Time;

#[derive(Clone, Debug)]
pub(crate) struct Pacer {
    kbit_s: Option<u32>,
    /// Small, since each conversation has pacers.
    ahead_us: u32,
    /// Once full it takes no more until it is nearly empty, or a large frame could follow most of `ahead` into a short queue.
    was_filled: bool,
    free_at: Time,
    paused_until: Time,
}

impl Pacer {
    /// It is full once it holds `ahead` of sending time. Without a rate it never is.
    pub fn new(kbit_s: Option<u32>, ahead: Time) -> Self {
        Self {
            kbit_s,
            ahead_us: u32::try_from(ahead.as_micros()).unwrap_or(u32::MAX),
            was_filled: false,
            free_at: Time::ZERO,
            paused_until: Time::ZERO,
        }
    }

    fn ahead(&self) -> Time {
        Time::from_micros(self.ahead_us.into())
    }

    pub fn kbit_s(&self) -> Option<u32> {
        self.kbit_s
    }

    pub fn set_rate(&mut self, kbit_s: Option<u32>) {
        self.kbit_s = kbit_s;
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        self.free_at = self.free_at.max(now) + self.kbit_s.map_or(Time::ZERO, |rate| time_to_send(bytes, rate));
        self.was_filled = self.free_at >= now + self.ahead();
    }

    /// It is full until then, though nothing more is on the link.
    pub fn pause_until(&mut self, time: Time) {
        self.paused_until = time;
    }

    pub fn paused_until(&self) -> Time {
        self.paused_until
    }

    pub fn is_full(&self, now: Time) -> bool {
        now < if self.was_filled { self.refill_at() } else { self.paused_until }
    }

    /// When a full pacer should be fed again.
    pub fn refill_at(&self) -> Time {
        self.free_at.saturating_sub(self.ahead() / 4).max(self.paused_until)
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

/// The rate of a link that carries `bytes` in `time`.
pub(crate) fn kbit_s(bytes: u64, time: Time) -> u32 {
    u32::try_from(u128::from(bytes) * 8_000_000 / time.as_nanos().max(1)).unwrap_or(u32::MAX)
}
