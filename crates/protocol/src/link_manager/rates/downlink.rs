//! The rate that peers are asked to keep to. A link that took its handshakes easily has none until it has had a
//! queue, since what has arrived so far is only a lower bound.

use super::arithmetic::{Rise, kbit_s, percent_of, probe_spacing};
use super::handshakes::Bound;
use crate::Time;
use crate::tuning::RateTuning;

pub(super) struct Downlink {
    declared_kbit_s: Option<u32>,
    measured: Option<(u32, Rise)>,
    /// The most that it has been seen to carry, and when.
    peak: (u32, Time),
    recent_kbit_s: u32,
    risen_at: Time,
    was_queued: bool,
    pub received: u64,
    next_probe: u64,
    /// When the present measure of the rate began, and the bytes by then.
    window: (Time, u64),
}

impl Downlink {
    pub fn new(declared_kbit_s: Option<u32>) -> Self {
        Self {
            declared_kbit_s,
            measured: None,
            peak: (0, Time::ZERO),
            recent_kbit_s: 0,
            risen_at: Time::ZERO,
            was_queued: false,
            received: 0,
            next_probe: 0,
            window: (Time::ZERO, 0),
        }
    }

    pub fn kbit_s(&self) -> Option<u32> {
        self.measured.map(|(kbit_s, _)| kbit_s).or(self.declared_kbit_s)
    }

    pub fn on_handshakes(&mut self, now: Time, bound: Bound, tuning: &RateTuning) {
        self.peak = (bound.kbit_s.max(self.peak.0), now);
        // It may be only the uplink that is thin. But a burst into a thin downlink costs more than a slow start.
        if self.declared_kbit_s.is_none() && !self.was_queued {
            let rise = Rise { percent: tuning.first_downlink_rise_percent };
            self.measured = bound.is_tight.then_some((self.peak.0.max(tuning.least_kbit_s), rise));
        }
    }

    pub fn on_received(&mut self, now: Time, bytes: usize, tuning: &RateTuning) {
        self.received += bytes as u64;
        let (since, before) = self.window;
        if self.received - before >= tuning.peak_bytes && now >= since + tuning.peak_time {
            self.window = (now, self.received);
            self.recent_kbit_s = kbit_s(self.received - before, now - since);
            self.peak = self.peak.max((self.recent_kbit_s, now));
        }
    }

    fn interval(&self, tuning: &RateTuning) -> Time {
        if self.measured.is_none() && self.declared_kbit_s.is_some() {
            tuning.declared_interval
        } else {
            tuning.tracking_interval
        }
    }

    pub fn take_probe_turn(&mut self, tuning: &RateTuning, rng: &mut fastrand::Rng) -> bool {
        let is_due = self.received >= self.next_probe;
        if is_due {
            self.next_probe = self.received + probe_spacing(self.peak.0, self.interval(tuning), tuning, rng);
        }
        is_due
    }

    pub fn peak_kbit_s(&self) -> u32 {
        self.peak.0
    }

    pub fn on_round(&mut self, now: Time, delay: Time, seen_kbit_s: u32, is_to_blame: bool, tuning: &RateTuning) {
        let has_delay = delay > tuning.queue_delay * if self.measured.is_some() { 1 } else { 3 };
        // A first such round may only show that this office or its host stood still for a moment.
        let is_expected = std::mem::replace(&mut self.was_queued, has_delay && is_to_blame) || self.measured.is_some();
        let is_in_use =
            self.measured.is_some_and(|(kbit_s, _)| self.recent_kbit_s >= percent_of(kbit_s, tuning.in_use_percent));
        let declared_kbit_s = self.declared_kbit_s.unwrap_or(u32::MAX);
        if self.was_queued && is_expected {
            // With a queue, what arrives is all that the link carries, unless peers were asked for no more. A great
            // fall must have lasted, since the delay may be another's while peers have little to send.
            let carried = self.recent_kbit_s;
            let is_near = carried >= self.peak.0 / 3 * 2;
            // The recent rate may span a pause, which the one seen during the pings does not.
            let has_lasted = now >= self.peak.1 + tuning.peak_life && seen_kbit_s < self.peak.0 / 3 * 2;
            if self.peak.0 == 0 {
                self.peak = (seen_kbit_s, now);
            } else if !is_in_use && (is_near || has_lasted) {
                self.peak = (carried.max(self.peak.0 / 4), now);
            }
            // Several senders can queue a link whose declared rate is right, and its peak may span their pauses.
            let is_news = self.peak.0.max(seen_kbit_s) < percent_of(declared_kbit_s, tuning.drain_percent);
            let percent =
                if delay > tuning.longest_delay / 2 { tuning.quick_drain_percent } else { tuning.drain_percent };
            let kbit_s = percent_of(self.peak.0, percent).max(tuning.least_kbit_s);
            self.measured = is_news.then_some((kbit_s, Rise::cautious(tuning)));
        } else if let Some((kbit_s, mut rise)) = self.measured {
            // Each rise waits for a new measure, since peers take a while to hear of it.
            let may_rise = is_in_use && delay <= tuning.queue_delay / 2 && self.window.0 > self.risen_at;
            self.risen_at = if may_rise { now } else { self.risen_at };
            let risen = if may_rise { rise.apply(kbit_s) } else { kbit_s };
            let kbit_s = risen.max(percent_of(self.peak.0, tuning.drain_percent));
            self.measured = (kbit_s < declared_kbit_s).then_some((kbit_s, rise));
        }
    }
}
