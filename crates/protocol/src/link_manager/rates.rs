//! Measures the access link, which all of an office's links share.
//!
//! Each direction has its own pings and its own [`controller`]. Pings cross a proxy, where the kernel's counters would
//! describe only the near side.

mod comeback;
mod controller;
mod downlink;
mod handshakes;
mod host;
mod lags;
mod loss;
mod probes;
#[cfg(test)]
mod tests;
mod uplink;

use super::LinkConfig;
use crate::Time;
use crate::pacer::{Pacer, kbit_s, time_to_send};
use crate::tuning::{LinkTuning, RateTuning};
use downlink::Downlink;
use handshakes::Handshakes;
use host::Host;
use lags::Lags;
use loss::LossMeter;
use probes::Timing;
use splitmesh_flow::Slot;
use uplink::Uplink;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Direction {
    Up,
    Down,
}

/// The bytes that had crossed the link by a time.
#[derive(Clone, Copy, Default)]
struct Totals {
    at: Time,
    up: u64,
    down: u64,
}

pub(super) struct RateEstimator {
    tuning: RateTuning,
    jammers: usize,
    handshakes: Handshakes,
    uplink: Uplink,
    downlink: Downlink,
    loss: LossMeter,
    last_frame_bytes: usize,
    /// How late the last pong was whose ping left an idle uplink.
    idle_lag: Time,
    lags: Lags,
    host: Host,
    /// The older first. Traffic since then decides which direction a delay is put down to.
    totals: [Totals; 2],
    /// When the first pong is due of the pings since anything last arrived, and how many those are.
    awaited: Option<(Time, usize)>,
    silence_ended_at: Option<Time>,
    memory: Time,
    rng: fastrand::Rng,
}

impl RateEstimator {
    pub fn new(config: &LinkConfig, tuning: &LinkTuning, jammers: usize, seed: u64) -> Self {
        Self {
            tuning: tuning.rates,
            jammers,
            handshakes: Handshakes::default(),
            uplink: Uplink::new(config.uplink_kbit_s, tuning.pace_ahead),
            downlink: Downlink::new(config.downlink_kbit_s),
            loss: LossMeter::default(),
            last_frame_bytes: 0,
            idle_lag: Time::ZERO,
            lags: Lags::default(),
            host: Host::default(),
            totals: Default::default(),
            awaited: None,
            silence_ended_at: None,
            memory: tuning.memory,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn uplink(&self) -> &Pacer {
        self.uplink.pacer()
    }

    pub fn usual_uplink_kbit_s(&self) -> Option<u32> {
        let controller = self.uplink.controller();
        controller.kbit_s().map(|kbit_s| kbit_s.max(controller.proven_kbit_s()))
    }

    pub fn downlink_kbit_s(&self) -> Option<u32> {
        self.downlink.controller().kbit_s()
    }

    /// The part of that rate which is declared or has been seen. A guess can be several times too high.
    pub fn downlink_proven_kbit_s(&self) -> Option<u32> {
        let controller = self.downlink.controller();
        let most = if controller.is_as_declared() { u32::MAX } else { controller.proven_kbit_s() };
        controller.kbit_s().map(|kbit_s| kbit_s.min(most))
    }

    pub fn downlink_queue(&self, now: Time) -> Time {
        self.downlink.queue(now, &self.tuning)
    }

    pub fn pong_lag(&self) -> Time {
        self.lags.median()
    }

    pub fn loss_per_mille(&self) -> Option<u8> {
        Some(self.loss.per_mille()).filter(|loss| *loss > 0)
    }

    pub fn set_jammers(&mut self, jammers: usize) {
        self.jammers = jammers;
    }

    pub fn on_turn(&mut self, now: Time, due: Time) {
        self.forget_pings_if_stalled(now);
        self.uplink.come_back(now, self.jammers, &self.tuning);
        self.downlink.come_back(now, self.jammers, &self.tuning);
        let jitter = self.host.on_turn(now, due, self.memory, &self.tuning);
        self.uplink.set_host_jitter(jitter);
        self.downlink.set_host_jitter(jitter);
    }

    /// Pongs that waited for this office are read late and in no order, which says nothing of the link.
    fn forget_pings_if_stalled(&mut self, now: Time) {
        if self.host.has_stood_still(now, &self.tuning) {
            self.uplink.forget_probes();
            self.downlink.forget_probes();
            self.loss.forget_pings();
        }
    }

    /// Only for the burst of handshakes at a start.
    pub fn on_handshake(&mut self, now: Time, dialled_at: Time) {
        if let Some(bound) = self.handshakes.note(now, dialled_at, 3 * self.jammers + 2, &self.tuning) {
            self.uplink.on_handshakes(now, bound, &self.tuning);
            self.downlink.on_handshakes(bound, &self.tuning);
        }
    }

    pub fn on_sent(&mut self, now: Time, bytes: usize) {
        self.last_frame_bytes = bytes;
        self.uplink.on_sent(now, bytes, self.jammers, &self.tuning);
    }

    pub fn on_received(&mut self, now: Time, bytes: usize) {
        self.downlink.on_received(now, bytes, self.uplink.sent(), self.jammers, &self.tuning);
        self.lags.on_frame(now, self.tuning.longest_delay / 2);
        // One lost packet holds up one pong.
        if let Some((due, 2..)) = self.awaited.take()
            && now > due + self.tuning.long_queue
        {
            self.on_silence_ended(now, now - due);
        }
    }

    /// Nothing at all arrived while pongs were `overdue`. If that is rare, and longer than any slower link would leave
    /// between two of them, it was a cut, and they say nothing of the uplink's rate.
    fn on_silence_ended(&mut self, now: Time, overdue: Time) {
        let controller = self.uplink.controller();
        let between = controller.bytes_between_probes(&self.tuning).max(self.tuning.least_probe_bytes);
        let between = (between as usize).max(self.last_frame_bytes);
        let slowest_kbit_s = controller.kbit_s().unwrap_or(0) / self.tuning.steepest_fall.pow(2);
        let is_rare = self.silence_ended_at.replace(now).is_none_or(|last| now >= last + self.memory);
        if is_rare && overdue > time_to_send(between, slowest_kbit_s.max(1)) {
            self.uplink.forget_probes();
        }
    }

    /// Whether a ping should follow the frame that has just crossed the link to `slot`.
    pub fn wants_probe(&self, now: Time, direction: Direction, slot: Slot) -> bool {
        match direction {
            Direction::Up => self.uplink.wants_probe(slot, self.loss.trails(now, slot), self.jammers, &self.tuning),
            Direction::Down => self.downlink.wants_probe(slot, self.jammers, &self.tuning),
        }
    }

    /// Such a ping has been sent. `round_trip` is what its pong would take with no queue.
    pub fn on_probe(&mut self, now: Time, direction: Direction, slot: Slot, round_trip: Time) {
        if now >= self.totals[1].at + self.tuning.meter_time().max(round_trip) {
            self.totals = [self.totals[1], self.totals(now)];
        }
        let interval = match direction {
            Direction::Up => self.uplink.controller().bytes_between_probes(&self.tuning),
            Direction::Down => self.downlink.controller().bytes_between_probes(&self.tuning),
        };
        let mean = if self.loss.wants_pings() { 0 } else { interval }.max(self.tuning.least_probe_bytes);
        // A fixed step could keep landing on the same few relays.
        let spacing = self.rng.u64(mean / 2..=mean * 3 / 2);
        let (paced, extra_flights) =
            (self.uplink().free_at().saturating_sub(now), 1 + u32::from(self.loss.has_resent(slot)));
        self.awaited.get_or_insert((now + paced + round_trip, 0)).1 += 1;
        let timing = Timing { sent_at: now, paced, round_trip, extra_flights, idle_lag: self.idle_lag };
        if direction == Direction::Up {
            self.uplink.on_probe(slot, timing, spacing);
            self.loss.on_ping_behind(slot, self.last_frame_bytes);
        } else {
            self.downlink.on_probe(slot, timing, self.uplink.sent(), spacing);
            self.loss.on_ping_behind(slot, 0);
        }
    }

    fn totals(&self, now: Time) -> Totals {
        Totals { at: now, up: self.uplink.sent(), down: self.downlink.received() }
    }

    /// For the answer to any ping, which took `lag` longer than is usual for its link.
    pub fn on_pong(&mut self, now: Time, slot: Slot, pinged_at: Time, lag: Time) {
        self.forget_pings_if_stalled(now);
        self.lags.on_pong(slot, pinged_at, lag, self.jammers);
        self.loss.on_pong(slot, pinged_at, lag, self.jammers);
        // A round trip crosses both directions, so a queue is laid at the door of the one that is busy.
        let (from, to) = (self.totals[0], self.totals(now));
        let [up, down] = [to.up - from.up, to.down - from.down].map(|bytes| kbit_s(bytes, to.at - from.at));
        if self.uplink.on_pong(now, slot, pinged_at, self.jammers, &self.tuning) {
            let is_to_blame = down < up / 4 || down < self.downlink.controller().proven_kbit_s() / 2;
            self.uplink.review(now, is_to_blame, self.jammers, &self.tuning);
        } else if self.downlink.on_pong(now, slot, pinged_at) {
            self.downlink.review(now, up < down / 4, to.up, self.jammers, &self.tuning);
        } else if self.uplink().free_at() < pinged_at {
            self.idle_lag = lag;
        }
    }
}
