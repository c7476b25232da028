//! Holds a member's grants to what its office can store. Its downlink also carries copies, so its rate is no guide.

use crate::{OfficeTuning, Time};

/// The limit lasts for so many horizons after the last long queue.
const HORIZONS_KEPT: u32 = 10;

#[derive(Clone, Copy, Default)]
pub(super) struct StoreLimit {
    delay: Time,
    lifts_at: Time,
}

impl StoreLimit {
    pub fn on_delay(&mut self, now: Time, delay: Time, tuning: &OfficeTuning) {
        self.delay = delay;
        if delay > tuning.queue_target {
            self.lifts_at = now + tuning.horizon * HORIZONS_KEPT;
        }
    }

    /// More than is arriving while the queue is short, since not all that is granted comes, and less once it is long.
    pub fn kbit_s(&self, now: Time, arriving_kbit_s: u64, tuning: &OfficeTuning) -> Option<u64> {
        // Grants take about a horizon to have their effect, so a steeper cut would swing.
        let horizon = tuning.horizon.as_millis() as u64;
        let drain = (tuning.horizon + self.delay).saturating_sub(tuning.queue_target * 4).as_millis() as u64;
        (now < self.lifts_at).then(|| arriving_kbit_s * horizon / drain.max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grants_follow_arrivals_only_while_copies_have_lately_queued() {
        let (mut limit, tuning, ms) = (StoreLimit::default(), OfficeTuning::default(), Time::from_millis);
        let mut after = |at, delay| {
            limit.on_delay(ms(at), ms(delay), &tuning);
            limit.kbit_s(ms(at), 6000, &tuning)
        };
        let limits = [(0, 50), (100, 400), (200, 1400), (300, 0), (11_000, 0)].map(|(at, delay)| after(at, delay));
        assert_eq!(limits, [None, Some(6000), Some(3000), Some(10_000), None]);
    }
}
