//! The rate that peers are asked to keep to. What arrives is counted here, and pings show whether it had to queue.

use super::controller::{Controller, DOUBLE, FRAME_BYTES, Observation, percent_of};
use super::handshakes::Bound;
use super::probes::{Probes, Timing};
use crate::Time;
use crate::pacer::{kbit_s, time_to_send};
use crate::tuning::RateTuning;
use splitmesh_flow::Slot;

/// Measures arrivals over enough time and bytes that frames which end together do not inflate the rate.
#[derive(Default)]
struct Meter {
    received: u64,
    received_at: Time,
    /// When the present measure began, and the bytes by then.
    since: (Time, u64),
    /// The last whole measure since arrivals paused, and when it began.
    last: Option<(u32, Time)>,
    /// Of the present measure.
    frames: u32,
    /// The last measure had so many frames that they may have waited for this office, and not for its link.
    was_dense: bool,
}

impl Meter {
    /// A gap longer than `pause` begins the measure again. Returns a measure that has just ended, and how long it took.
    fn note(&mut self, now: Time, bytes: usize, pause: Time, tuning: &RateTuning) -> Option<(u32, Time)> {
        (self.received, self.frames) = (self.received + bytes as u64, self.frames.saturating_add(1));
        if now > std::mem::replace(&mut self.received_at, now) + pause {
            (self.since, self.last, self.frames) = ((now, self.received), None, 0);
        }
        let (since, before) = self.since;
        if self.received - before >= 6 * FRAME_BYTES as u64 && now >= since + tuning.meter_time() {
            let rate = kbit_s(self.received - before, now - since);
            self.was_dense = now - since < tuning.dense_frames_gap * std::mem::take(&mut self.frames);
            (self.since, self.last) = ((now, self.received), Some((rate, since)));
            return Some((rate, now - since));
        }
        None
    }
}

/// What has come since the link was last busy.
#[derive(Clone, Copy)]
struct Slump {
    /// The bytes that had been sent and received by then.
    since: (u64, u64),
    /// In a row, each far short of the proven rate.
    short_measures: u32,
}

/// In measures. Pongs behind a queue are overdue well before.
const LONGEST_SLUMP: u32 = 12;

pub(super) struct Downlink {
    controller: Controller,
    /// Each with the bytes that had been sent and received by then.
    probes: Probes<(u64, u64)>,
    meter: Meter,
    changed_at: Time,
    arriving_before_kbit_s: u32,
    /// To the relays. News of a change takes at least this long to have an effect.
    round_trip: Time,
    /// The last round's delay, if that was this direction's, and when it ended.
    queue: (Time, Time),
    late_at: Time,
    /// Since when rounds have been late with no sign of their queue draining, and the longest delay among them.
    late_since: Option<(Time, Time)>,
    /// Since half of the proven rate last arrived, unless arrivals have paused.
    slump: Option<Slump>,
}

impl Downlink {
    pub fn new(declared_kbit_s: Option<u32>) -> Self {
        let (controller, probes) = (Controller::new(declared_kbit_s), Probes::new(false));
        Self {
            controller,
            probes,
            meter: Meter::default(),
            changed_at: Time::ZERO,
            arriving_before_kbit_s: 0,
            round_trip: Time::ZERO,
            queue: Default::default(),
            late_at: Time::ZERO,
            late_since: None,
            slump: None,
        }
    }

    pub fn controller(&self) -> &Controller {
        &self.controller
    }

    pub fn set_host_jitter(&mut self, jitter: Time) {
        self.controller.set_host_jitter(jitter);
    }

    /// Zero once the last round is stale.
    pub fn queue(&self, now: Time, tuning: &RateTuning) -> Time {
        let (delay, at) = self.queue;
        if now < at + delay + tuning.longest_delay * 2 { delay } else { Time::ZERO }
    }

    pub fn received(&self) -> u64 {
        self.meter.received
    }

    /// It may be only the uplink that handshakes fill. But a burst into a thin downlink costs more than a slow start.
    pub fn on_handshakes(&mut self, bound: Bound, tuning: &RateTuning) {
        let bound_kbit_s = bound.kbit_s.max(tuning.least_kbit_s);
        // Handshakes that end in bunches overstate it.
        let proven_kbit_s = percent_of(bound_kbit_s, if bound.is_tight { 100 } else { 67 });
        let kbit_s = bound_kbit_s.saturating_mul(if bound.is_tight { 1 } else { tuning.asymmetry });
        let rise = match bound {
            Bound { is_tight: true, .. } => DOUBLE / 4,
            Bound { was_congested: true, .. } => DOUBLE / 8,
            _ => DOUBLE,
        };
        self.controller.guess(proven_kbit_s, Some(kbit_s).filter(|kbit_s| *kbit_s < tuning.fast_kbit_s), rise);
    }

    /// `sent` counts the uplink's bytes.
    pub fn on_received(&mut self, now: Time, bytes: usize, sent: u64, jammers: usize, tuning: &RateTuning) {
        // Peers that keep to a very low rate leave seconds between shares. If those were pauses, it could never rise.
        let gap = self.controller.kbit_s().map_or(Time::ZERO, |kbit_s| time_to_send(FRAME_BYTES * 2, kbit_s));
        let measure = self.meter.note(now, bytes, tuning.longest_delay.max(gap), tuning);
        // Beside a busy uplink no round is prompt, so a rate that began too low would never rise. What has arrived for
        // seconds on end is no burst, but for its first frame.
        if let Some(((arrived, _), rate)) =
            measure.filter(|(_, time)| *time >= tuning.longest_delay * 2).zip(self.controller.kbit_s())
            && arrived / 6 * 5 > rate
        {
            self.controller.note_delivered((arrived / 6 * 5).min(rate.saturating_mul(2)), tuning);
        }
        self.follow_slump(now, measure.map(|(arrived, _)| arrived), sent, jammers, tuning);
    }

    /// A busy link that slows sharply has many seconds of shares queued before the next round's pongs. Meanwhile peers
    /// would be granted more at the old rate. So pongs that are overdue while a trickle goes on arriving must do.
    fn follow_slump(&mut self, now: Time, measure: Option<u32>, sent: u64, jammers: usize, tuning: &RateTuning) {
        let usual_kbit_s = self.controller.proven_kbit_s().min(self.controller.kbit_s().unwrap_or(u32::MAX));
        if measure.is_some_and(|arrived| arrived >= usual_kbit_s / 2) {
            self.slump = Some(Slump { since: (sent, self.meter.received), short_measures: 0 });
        }
        self.slump.take_if(|_| self.meter.last.is_none());
        let (Some(slump), Some((arriving_kbit_s, _))) = (&mut self.slump, self.meter.last) else { return };
        let is_far_short = arriving_kbit_s < usual_kbit_s / tuning.steepest_fall;
        slump.short_measures = if is_far_short { slump.short_measures + u32::from(measure.is_some()) } else { 0 };
        // The first measure may span a short cut.
        if slump.short_measures < 2 {
            return;
        }
        let (sent_before, received_before) = slump.since;
        let is_uplink_quiet = sent - sent_before <= (self.meter.received - received_before) / 2;
        let overdue = self.controller.own_part_of(self.probes.overdue_by(now, jammers));
        if overdue > tuning.longest_delay && is_uplink_quiet && !self.meter.was_dense {
            self.controller.on_collapse(now, arriving_kbit_s, tuning);
            (self.changed_at, self.arriving_before_kbit_s) = (now, arriving_kbit_s);
            (self.queue, self.slump) = ((overdue, now), None);
        }
        // Mail that has merely thinned out must not be taken for a slump by the next fault.
        self.slump.take_if(|slump| slump.short_measures > LONGEST_SLUMP);
    }

    pub fn come_back(&mut self, now: Time, jammers: usize, tuning: &RateTuning) {
        if self.controller.come_back(now, self.meter.received, || self.probes.overdue_by(now, jammers), tuning) {
            self.changed_at = now;
        }
    }

    pub fn forget_probes(&mut self) {
        self.probes.forget();
        (self.late_since, self.slump) = (None, None);
    }

    /// Pings are spaced by bytes. On a link that has slowed sharply, one round would then take many seconds.
    pub fn wants_probe(&self, slot: Slot, jammers: usize, tuning: &RateTuning) -> bool {
        let is_far_short = |(arriving, _)| arriving < self.controller.proven_kbit_s() / tuning.steepest_fall;
        let prompt = self.controller.most_delay(tuning).max(tuning.long_queue);
        let has_slowed = self.meter.last.is_some_and(is_far_short)
            && self.probes.are_late_and_sparse(self.meter.received_at, prompt, tuning.long_queue / 2);
        self.probes.is_due(if has_slowed { u64::MAX } else { self.meter.received }, slot, jammers)
    }

    /// The next is due after `spacing` more bytes.
    pub fn on_probe(&mut self, slot: Slot, timing: Timing, sent: u64, spacing: u64) {
        self.round_trip = timing.round_trip;
        self.probes.add(slot, timing, (sent, self.meter.received), self.meter.received + spacing);
    }

    /// Returns whether the ping was one of this direction's probes.
    pub fn on_pong(&mut self, now: Time, slot: Slot, pinged_at: Time) -> bool {
        self.probes.on_pong(now, slot, pinged_at)
    }

    /// Judges the rounds that have ended. `sent` counts the uplink's bytes.
    pub fn review(&mut self, now: Time, is_uplink_quiet: bool, sent: u64, jammers: usize, tuning: &RateTuning) {
        while let Some(round) = self.probes.take_round(now, jammers, self.controller.most_delay(tuning)) {
            // On a thin link a round lasts seconds, and may end between two frames of a busy uplink.
            let (sent_before, received_before) = round.start.0;
            let is_uplink_quiet = is_uplink_quiet && sent - sent_before <= (self.meter.received - received_before) / 4;
            let is_late = round.delay > self.controller.most_delay(tuning);
            self.queue = (if is_uplink_quiet { self.controller.own_part_of(round.delay) } else { Time::ZERO }, now);
            // One late round may only show that this office or its host stood still for a moment.
            let is_confirmed = self.late_since.is_some();
            // A queue that shrinks shows that more would fit than is arriving.
            let stands = |(_, longest): &(Time, Time)| round.delay + tuning.long_queue.max(*longest / 4) > *longest;
            let (since, longest) = self.late_since.filter(stands).unwrap_or((now, round.delay));
            self.late_since = (is_late && self.meter.last.is_some()).then_some((since, longest.max(round.delay)));
            // A flood may end while the rate is held down for its queue, and leave too little to measure.
            let has_drained = (!is_late && self.controller.is_draining()).then_some((0, now));
            let Some((arriving_kbit_s, measured_from)) = self.meter.last.or(has_drained) else { continue };
            // Peers may have had little to send, so only a delay that lasts shows that this was all that would fit.
            let has_lasted = self.late_since.is_some_and(|(since, _)| now >= since + tuning.longest_delay * 2);
            let before = self.controller.kbit_s();
            // After a loss, frames that were all but whole end together.
            let was_late = now < self.late_at + tuning.longest_delay + self.round_trip * 4;
            let is_recovering = !is_late && was_late;
            self.late_at = if is_late { now } else { self.late_at };
            let most = if is_recovering { self.controller.proven_kbit_s() } else { u32::MAX };
            let delivered_kbit_s = arriving_kbit_s.min(most).min(before.unwrap_or(u32::MAX));
            let is_in_use = before.is_some_and(|rate| arriving_kbit_s >= percent_of(rate, tuning.in_use_percent));
            // A link that is still draining delivers as much as before, whatever the rate.
            let is_exceeded = before.is_some_and(|rate| percent_of(arriving_kbit_s, tuning.in_use_percent) > rate)
                || arriving_kbit_s.abs_diff(self.arriving_before_kbit_s) < arriving_kbit_s / 20;
            // A queue here would keep the link as busy as it has been seen to be.
            let is_full = arriving_kbit_s >= percent_of(self.controller.proven_kbit_s(), tuning.in_use_percent);
            // Peers take a while to hear of a change.
            let lag = self.round_trip + round.delay;
            let is_fresh = measured_from > self.changed_at + lag;
            let seen = Observation {
                at: now.saturating_sub(lag),
                delay: round.delay,
                delivered_kbit_s,
                is_counted: !was_late && !round.is_lossy,
                is_limit: is_in_use
                    && is_fresh
                    && !is_recovering
                    && !(is_late && (is_exceeded || self.controller.is_as_declared())),
                // Pongs that come out of turn have not been in one queue.
                // A full processor reads fewer bytes the less it grants, since asks then take the place of shares.
                is_saturated: !round.is_lossy
                    && !self.meter.was_dense
                    && (has_lasted && is_fresh || is_late && self.controller.is_on_trial()),
                is_lossy: false,
                is_far_below: false,
                is_to_blame: is_confirmed && is_uplink_quiet
                    || is_full && delivered_kbit_s >= self.controller.proven_kbit_s() / 3 * 2,
            };
            self.controller.on_round(now, seen, tuning);
            if self.controller.kbit_s() != before {
                (self.changed_at, self.arriving_before_kbit_s) = (now, arriving_kbit_s);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_that_a_very_low_rate_keeps_seconds_apart_are_measured() {
        let (mut downlink, tuning) = (Downlink::new(None), RateTuning::default());
        downlink.controller.guess(16, Some(32), DOUBLE);
        (1..=8).for_each(|share| downlink.on_received(Time::from_secs(5 * share), 20_000, 0, 6, &tuning));
        assert_eq!(downlink.meter.last.map(|(kbit_s, _)| kbit_s), Some(32));
    }
}
