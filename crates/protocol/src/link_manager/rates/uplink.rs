//! Paces the uplink. A ping follows some of the shares on their links, so its pong is late if the share had to queue,
//! and also if a packet of it was lost.

use super::controller::{Controller, DOUBLE, Observation, percent_of};
use super::handshakes::Bound;
use super::probes::{Probes, Round, Timing};
use crate::Time;
use crate::pacer::{Pacer, bytes_in, kbit_s, time_to_send};
use crate::tuning::RateTuning;
use splitmesh_flow::Slot;
use std::collections::VecDeque;

/// The uplink as a ping was sent.
#[derive(Clone, Copy, Default)]
struct Mark {
    /// Bytes handed to the pacer, and how long it has stood empty, since the start. Pauses do not count.
    sent: u64,
    idle: Time,
    /// When the ping gets through, if the pacer's rate is right.
    leaves_at: Time,
}

pub(super) struct Uplink {
    pacer: Pacer,
    controller: Controller,
    probes: Probes<Mark>,
    sent: u64,
    idle: Time,
    /// Where the next round is measured from, and the delay there.
    anchor: Option<(Mark, Time)>,
    /// The next round begins with nothing of this office's in the queue.
    starts_empty: bool,
    /// Since the last round. A pause keeps the queue from growing, however far the rate is above the link's.
    was_paused: bool,
    handshake_at: Time,
    /// How far apart pongs have come since they were last prompt. Delay that grows by less may be chance.
    scatter: Time,
    /// The probes since the last ping that was answered, with when each was sent.
    unanswered: VecDeque<(Time, Mark)>,
}

impl Uplink {
    pub fn new(declared_kbit_s: Option<u32>, ahead: Time) -> Self {
        Self {
            pacer: Pacer::new(declared_kbit_s, ahead),
            controller: Controller::new(declared_kbit_s),
            probes: Probes::new(true),
            sent: 0,
            idle: Time::ZERO,
            anchor: None,
            starts_empty: true,
            was_paused: false,
            handshake_at: Time::ZERO,
            scatter: Time::ZERO,
            unanswered: VecDeque::new(),
        }
    }

    pub fn pacer(&self) -> &Pacer {
        &self.pacer
    }

    pub fn controller(&self) -> &Controller {
        &self.controller
    }

    pub fn set_host_jitter(&mut self, jitter: Time) {
        self.controller.set_host_jitter(jitter);
    }

    pub fn sent(&self) -> u64 {
        self.sent
    }

    fn mark(&self, now: Time) -> Mark {
        Mark { sent: self.sent, idle: self.idle, leaves_at: self.pacer.free_at().max(now) }
    }

    pub fn on_handshakes(&mut self, now: Time, bound: Bound, tuning: &RateTuning) {
        self.handshake_at = now;
        // A handshake's last bytes leave after it has ended.
        let proven_kbit_s = percent_of(bound.kbit_s, 80);
        let (kbit_s, rise) = match bound {
            Bound { is_tight: true, .. } => (bound.kbit_s, DOUBLE / 16),
            Bound { was_congested: true, .. } => (proven_kbit_s, DOUBLE / 8),
            _ => (bound.kbit_s.saturating_mul(2), DOUBLE),
        };
        self.controller.guess(proven_kbit_s, Some(kbit_s.max(tuning.least_kbit_s)), rise);
        self.pacer.set_rate(self.controller.kbit_s());
    }

    pub fn on_sent(&mut self, now: Time, bytes: usize, jammers: usize, tuning: &RateTuning) {
        self.come_back(now, jammers, tuning);
        let idle = now.saturating_sub(self.pacer.free_at().max(self.pacer.paused_until()));
        if idle > self.controller.most_delay(tuning) + tuning.longest_delay {
            self.probes.forget();
            self.starts_empty = now > self.handshake_at + tuning.longest_delay * 2;
        }
        self.idle += idle;
        self.sent += bytes as u64;
        self.pacer.charge(now, bytes);
        self.pause_if_overdue(now, jammers, tuning);
    }

    pub fn come_back(&mut self, now: Time, jammers: usize, tuning: &RateTuning) {
        // These outlast a change of the rate, which forgets the round.
        let overdue =
            || self.unanswered.get(jammers).map_or(Time::ZERO, |(_, mark)| now.saturating_sub(mark.leaves_at));
        if self.controller.come_back(now, self.sent, overdue, tuning) {
            self.pacer.set_rate(self.controller.kbit_s());
            self.forget_probes();
        }
    }

    pub fn forget_probes(&mut self) {
        self.probes.forget();
        self.anchor = None;
    }

    /// A loss on this line strikes any link, and a queue at a relay the same links again. Both have pongs overtaken, and
    /// only a loss ends at a lower rate. So after a deep fall, a link that `trails` lets others go first.
    pub fn wants_probe(&self, slot: Slot, trails: bool, jammers: usize, tuning: &RateTuning) -> bool {
        let fallen_kbit_s = self.controller.kbit_s_if_far_down(tuning).filter(|_| trails);
        let further = fallen_kbit_s.map_or(0, |kbit_s| bytes_in(tuning.long_queue * 2, kbit_s) as u64);
        self.probes.is_due(self.sent.saturating_sub(further), slot, jammers)
    }

    /// The next is due after `spacing` more bytes.
    pub fn on_probe(&mut self, slot: Slot, timing: Timing, spacing: u64) {
        let mark = self.mark(timing.sent_at);
        // TCP's own pacing can spread a frame over that much of a round trip.
        self.controller.set_jitter(timing.round_trip / 3);
        self.probes.add(slot, timing, mark, self.sent + spacing);
        self.unanswered.push_back((timing.sent_at, mark));
    }

    /// For any ping. Returns whether it was one of this direction's probes.
    pub fn on_pong(&mut self, now: Time, slot: Slot, pinged_at: Time, jammers: usize, tuning: &RateTuning) -> bool {
        while self.unanswered.pop_front_if(|(sent_at, _)| *sent_at <= pinged_at).is_some() {}
        self.pause_if_overdue(now, jammers, tuning);
        self.probes.on_pong(now, slot, pinged_at)
    }

    /// Pauses once a whole round of probes is late, or more has followed them than the link is known to carry soon.
    /// A frame still goes now and then, and any answer to a later ping ends the pause.
    fn pause_if_overdue(&mut self, now: Time, jammers: usize, tuning: &RateTuning) {
        let longest = self.controller.most_delay(tuning) + tuning.longest_delay;
        let is_overdue = self.unanswered.get(2 * jammers).is_some_and(|(_, mark)| {
            now >= mark.leaves_at + longest
                || time_to_send((self.sent - mark.sent) as usize, self.controller.proven_kbit_s()) > longest * 2
        });
        self.was_paused |= is_overdue;
        self.pacer.pause_until(if is_overdue { now + longest } else { self.pacer.paused_until().min(now) });
    }

    /// Judges the rounds that have ended.
    pub fn review(&mut self, now: Time, is_to_blame: bool, jammers: usize, tuning: &RateTuning) {
        while let Some(round) = self.probes.take_round(now, jammers, self.controller.most_delay(tuning)) {
            if std::mem::take(&mut self.starts_empty) {
                self.anchor = Some(round.start);
                // Delay that grows from the start may all be this office's own, but for what an idle ping met too.
                let is_steady = !round.is_lossy && round.delay < round.start.1 * 3 / 2 + tuning.short_queue;
                let foreign = round.start.1.min(if is_steady { Time::MAX } else { round.idle_lag });
                self.controller.note_foreign_delay(foreign, tuning);
            }
            let (before, is_clear) = (self.controller.kbit_s(), round.delay <= self.controller.most_delay(tuning));
            // A queue grows too little in a moment to be seen.
            if is_clear
                && self.anchor.is_some_and(|(from, _)| round.mark.leaves_at < from.leaves_at + tuning.short_queue * 2)
            {
                continue;
            }
            if round.is_lossy {
                self.scatter = round.delay - round.start.1;
            } else if round.delay <= tuning.long_queue {
                self.scatter = Time::ZERO;
            }
            let seen = self.observe(&round, is_to_blame, tuning);
            self.controller.on_round(now, seen, tuning);
            (self.anchor, self.was_paused) = (Some((round.mark, round.delay)), false);
            if self.controller.kbit_s() != before {
                self.pacer.set_rate(self.controller.kbit_s());
                self.probes.forget();
                // A queue has gone on changing since the round's pings were in it.
                self.anchor = is_clear.then(|| (self.mark(now), round.delay));
            }
        }
    }

    fn observe(&self, round: &Round<Mark>, is_to_blame: bool, tuning: &RateTuning) -> Observation {
        let Round { delay, mark, is_lossy, has_stragglers, is_early, .. } = *round;
        let (from, delay_then) = self.anchor.unwrap_or((mark, delay));
        let (span, idle) = (mark.leaves_at.saturating_sub(from.leaves_at), mark.idle.saturating_sub(from.idle));
        let growth = delay.saturating_sub(delay_then + self.scatter);
        // While the pacer stood empty, only a queue can have kept the link busy.
        let was_busy = !span.is_zero() && idle <= delay_then + tuning.short_queue / 2;
        let carried_kbit_s = kbit_s(mark.sent.saturating_sub(from.sent), span + growth);
        // It is close to losing most.
        let is_marginal = has_stragglers && delay <= self.controller.most_delay(tuning);
        let most_kbit_s = self.controller.kbit_s().unwrap_or(u32::MAX);
        let delivered_kbit_s =
            carried_kbit_s.min(percent_of(most_kbit_s, if is_marginal { tuning.loss_percent } else { 100 }));
        // A queue also grows by a round trip or two while a paced flow gives way. That of a full link grows on.
        let [queue, tolerated] = [delay, self.controller.most_delay(tuning)].map(|it| self.controller.own_part_of(it));
        let may_level_off = tolerated < queue.min(tuning.long_queue) && queue < tuning.long_queue * 2;
        let has_grown = growth > (span / 50).max(tuning.short_queue / 3) && !may_level_off;
        Observation {
            at: mark.leaves_at,
            delay,
            delivered_kbit_s,
            is_counted: false,
            is_limit: is_early || !span.is_zero() && idle * 4 <= span,
            is_saturated: was_busy && (is_marginal || self.was_paused || has_grown),
            is_lossy,
            is_far_below: is_early,
            is_to_blame,
        }
    }
}
