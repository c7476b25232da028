//! Measures the access link, which all of an office's links share.
//!
//! Now and then a ping follows a share on its link, and its pong tells when that share got through. Pongs are judged
//! in rounds, by their median, so jammers can neither fake a queue nor hide one. A rate falls only while a queue grows,
//! and then to what is getting through.

mod arithmetic;
mod downlink;
mod handshakes;
mod round;
#[cfg(test)]
mod tests;
mod uplink;

pub(super) use round::Probe;

use super::LinkConfig;
use crate::Time;
use crate::pacer::Pacer;
use crate::tuning::{LinkTuning, RateTuning};
use downlink::Downlink;
use handshakes::Handshakes;
use round::{Round, Totals};
use splitmesh_flow::Slot;
use uplink::Uplink;

pub(super) struct Rates {
    tuning: RateTuning,
    /// The pongs in a round: more than twice the jammers.
    round_size: usize,
    handshakes: Handshakes,
    uplink: Uplink,
    downlink: Downlink,
    round: Round,
    rng: fastrand::Rng,
}

impl Rates {
    pub fn new(config: &LinkConfig, tuning: &LinkTuning, jammers: usize, seed: u64) -> Self {
        Self {
            tuning: tuning.rates,
            round_size: 2 * jammers + 1,
            handshakes: Handshakes::default(),
            uplink: Uplink::new(config.uplink_kbit_s, tuning.pace_ahead),
            downlink: Downlink::new(config.downlink_kbit_s),
            round: Round::default(),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn uplink(&self) -> &Pacer {
        &self.uplink.pacer
    }

    pub fn downlink_kbit_s(&self) -> Option<u32> {
        self.downlink.kbit_s()
    }

    /// Only for the burst of handshakes at a start.
    pub fn on_handshake(&mut self, now: Time, dialled_at: Time) {
        if let Some(bound) = self.handshakes.note(now, dialled_at, self.round_size * 3 / 2 + 1, &self.tuning) {
            self.uplink.on_handshakes(bound, &self.tuning);
            self.downlink.on_handshakes(now, bound, &self.tuning);
        }
    }

    pub fn on_sent(&mut self, now: Time, bytes: usize) {
        self.uplink.charge(now, bytes);
        self.uplink.pause_if_overdue(now, self.round_size, &self.tuning);
    }

    pub fn sent(&self) -> u64 {
        self.uplink.sent
    }

    /// A ping that followed `sent` bytes has been answered.
    pub fn on_through(&mut self, now: Time, sent: u64) {
        self.uplink.on_through(now, sent, &self.tuning);
        self.uplink.pause_if_overdue(now, self.round_size, &self.tuning);
    }

    pub fn set_jammers(&mut self, jammers: usize) {
        self.round_size = 2 * jammers + 1;
    }

    pub fn on_received(&mut self, now: Time, bytes: usize) {
        self.downlink.on_received(now, bytes, &self.tuning);
    }

    /// If one is due, the probe for a ping that follows a frame just sent.
    pub fn probe_uplink(&mut self, now: Time) -> Option<Probe> {
        self.uplink.take_probe_turn(&self.tuning, &mut self.rng).then(|| self.probe(now))
    }

    /// If one is due, the probe for a ping that answers a frame just received.
    pub fn probe_downlink(&mut self, now: Time) -> Option<Probe> {
        self.downlink.take_probe_turn(&self.tuning, &mut self.rng).then(|| {
            self.uplink.charge(now, 0);
            self.probe(now)
        })
    }

    fn probe(&self, now: Time) -> Probe {
        let start = Totals { at: now, up: self.uplink.through, down: self.downlink.received };
        Probe { sent: self.uplink.sent, idle: self.uplink.idle, leaves_at: self.uplink.pacer.free_at(), start }
    }

    /// `round_trip` is what the pong would have taken with no queue.
    pub fn on_pong(&mut self, now: Time, slot: Slot, probe: Probe, round_trip: Time) {
        if probe.sent < self.uplink.changed_at {
            return;
        }
        let end = Totals { at: now, up: self.uplink.sent, down: self.downlink.received };
        self.round.add(slot, probe, end, round_trip, self.tuning.queue_delay);
        let Some(summary) = self.round.close(self.round_size) else { return };
        // A round trip crosses both directions, so a queue is laid at the door of the one that is busy.
        let (up, down) = (summary.up_kbit_s, summary.down_kbit_s);
        let is_uplinks = down < up / 4 || down < self.downlink.peak_kbit_s() / 2;
        let is_downlinks = up < down / 4;
        self.downlink.on_round(now, summary.delay, down, is_downlinks, &self.tuning);
        self.uplink.on_round(summary, is_uplinks, &self.tuning);
    }
}
