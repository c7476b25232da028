//! Keeps the uplink's pacer at the rate that the link really has.

use super::arithmetic::{Rise, kbit_s, probe_spacing};
use super::handshakes::Bound;
use super::round::Summary;
use crate::Time;
use crate::pacer::{Pacer, time_to_send};
use crate::tuning::RateTuning;
use std::collections::VecDeque;

#[derive(Clone, Copy)]
enum Knowledge {
    /// Only handshakes have told of it, if anything has.
    Handshakes(Rise),
    /// It has risen, and met no queue yet.
    Searching(Rise),
    /// A queue has shown the limit.
    Tracking(Rise),
    /// It is the setting, and nothing contradicts that.
    Declared,
}

pub(super) struct Uplink {
    pub pacer: Pacer,
    declared_kbit_s: Option<u32>,
    knowledge: Knowledge,
    /// The most that it has been seen to carry since the last queue.
    proven_kbit_s: u32,
    pub sent: u64,
    /// Of those, how many a pong has shown to be through.
    pub through: u64,
    /// Pauses do not count.
    pub idle: Time,
    next_probe: u64,
    /// The probes since the last that was answered: the bytes before each, and when it should have left.
    unanswered: VecDeque<(u64, Time)>,
    /// Since the last round.
    was_paused: bool,
    /// Bytes sent when the rate last changed. Pings from before that say nothing of the new one.
    pub changed_at: u64,
    /// The round since which the link has been busy, and its delay has not been lower.
    anchor: Option<Summary>,
}

impl Uplink {
    pub fn new(declared_kbit_s: Option<u32>, ahead: Time) -> Self {
        Self {
            pacer: Pacer::new(declared_kbit_s, ahead),
            declared_kbit_s,
            knowledge: declared_kbit_s.map_or(Knowledge::Handshakes(Rise::DOUBLE), |_| Knowledge::Declared),
            proven_kbit_s: 0,
            sent: 0,
            through: 0,
            idle: Time::ZERO,
            next_probe: 0,
            was_paused: false,
            unanswered: VecDeque::new(),
            changed_at: 0,
            anchor: None,
        }
    }

    pub fn on_handshakes(&mut self, bound: Bound, tuning: &RateTuning) {
        self.proven_kbit_s = self.proven_kbit_s.max(bound.kbit_s);
        if let Knowledge::Handshakes(rise) = &mut self.knowledge {
            let kbit_s = if bound.is_tight { bound.kbit_s } else { bound.kbit_s.saturating_mul(2) };
            *rise = if bound.is_tight { Rise::cautious(tuning) } else { Rise::DOUBLE };
            self.pacer.set_rate(Some(kbit_s.max(tuning.least_kbit_s)));
        }
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        self.idle += now.saturating_sub(self.pacer.free_at().max(self.pacer.paused_until()));
        self.sent += bytes as u64;
        self.pacer.charge(now, bytes);
    }

    fn interval(&self, tuning: &RateTuning) -> Time {
        match self.knowledge {
            Knowledge::Handshakes(_) | Knowledge::Searching(_) => tuning.searching_interval,
            Knowledge::Tracking(_) => tuning.tracking_interval,
            Knowledge::Declared => tuning.declared_interval,
        }
    }

    /// Goes by what is proven, since a rate that is far too high would hardly ever be probed.
    pub fn take_probe_turn(&mut self, tuning: &RateTuning, rng: &mut fastrand::Rng) -> bool {
        let kbit_s = self.proven_kbit_s.min(self.pacer.kbit_s().unwrap_or(u32::MAX));
        let is_due = self.sent >= self.next_probe;
        if is_due {
            self.next_probe = self.sent + probe_spacing(kbit_s, self.interval(tuning), tuning, rng);
            self.unanswered.push_back((self.sent, self.pacer.free_at()));
        }
        is_due
    }

    pub fn on_through(&mut self, now: Time, sent: u64, tuning: &RateTuning) {
        self.through = self.through.max(sent);
        // The queue that a long hold waits for may have gone sooner.
        let rest = self.pacer.kbit_s().map_or(Time::ZERO, |kbit_s| time_to_send((self.sent - sent) as usize, kbit_s));
        self.pacer.hold_until(self.pacer.free_at().min(now + rest.max(tuning.longest_delay)));
        while self.unanswered.pop_front_if(|(before, _)| *before <= sent).is_some() {}
    }

    /// Pauses once a whole round of probes is late, or more has followed them than the link is known to carry soon.
    /// A frame still goes now and then, and any answer to a later ping ends the pause.
    pub fn pause_if_overdue(&mut self, now: Time, round_size: usize, tuning: &RateTuning) {
        let is_overdue = self.unanswered.get(round_size - 1).is_some_and(|(before, leaves_at)| {
            now >= *leaves_at + tuning.longest_delay
                || time_to_send((self.sent - before) as usize, self.proven_kbit_s) > tuning.longest_delay * 2
        });
        self.was_paused |= is_overdue;
        self.pacer.pause_until(if is_overdue {
            now + tuning.longest_delay
        } else {
            self.pacer.paused_until().min(now)
        });
    }

    pub fn on_round(&mut self, round: Summary, is_to_blame: bool, tuning: &RateTuning) {
        let was_paused = std::mem::take(&mut self.was_paused);
        let Some(anchor) = self.anchor.replace(round).filter(|anchor| round.sent > anchor.sent) else { return };
        let span = (round.leaves_at + round.delay).saturating_sub(anchor.leaves_at + anchor.delay);
        let carried_kbit_s = kbit_s(round.sent - anchor.sent, span);
        let (growth, idle) = (round.delay.saturating_sub(anchor.delay), round.idle.saturating_sub(anchor.idle));
        let queue = tuning.queue_delay.max(self.interval(tuning) * 2);
        // While the pacer stood empty, only a queue can have kept the link busy.
        let was_busy = idle <= anchor.delay + tuning.idle_slack;
        let stayed_queued = was_paused && round.delay.min(anchor.delay) > queue;
        self.proven_kbit_s = self.proven_kbit_s.max(carried_kbit_s);
        if is_to_blame && was_busy && (growth > queue || stayed_queued) {
            let least_kbit_s = self.proven_kbit_s.min(self.pacer.kbit_s().unwrap_or(u32::MAX)) / tuning.steepest_fall;
            self.slow_to(carried_kbit_s.max(least_kbit_s).max(tuning.least_kbit_s), round, tuning);
        } else if growth <= queue / 4 && idle * 4 <= span && self.speed_up(round.is_early) {
            self.changed_at = self.sent;
        } else if !growth.is_zero() && was_busy && is_to_blame {
            self.anchor = Some(anchor);
        }
    }

    /// Also holds the pacer back until the queue has gone.
    fn slow_to(&mut self, carried_kbit_s: u32, round: Summary, tuning: &RateTuning) {
        let kbit_s = carried_kbit_s.min(self.pacer.kbit_s().unwrap_or(u32::MAX));
        self.pacer.set_rate(Some(kbit_s));
        let drained_at = round.leaves_at + round.delay + time_to_send((self.sent - round.sent) as usize, kbit_s);
        self.pacer.hold_until(self.pacer.free_at().max(drained_at));
        self.knowledge = Knowledge::Tracking(Rise::cautious(tuning));
        (self.proven_kbit_s, self.changed_at, self.anchor) = (kbit_s, self.sent, None);
    }

    /// Returns whether there was room to.
    fn speed_up(&mut self, is_far_below: bool) -> bool {
        let Some(kbit_s) = self.pacer.kbit_s() else { return false };
        let (Knowledge::Handshakes(mut rise) | Knowledge::Searching(mut rise) | Knowledge::Tracking(mut rise)) =
            self.knowledge
        else {
            return false;
        };
        if is_far_below {
            rise = Rise::DOUBLE;
        }
        let risen = rise.apply(kbit_s).min(self.declared_kbit_s.unwrap_or(u32::MAX));
        self.pacer.set_rate(Some(risen));
        self.knowledge = match self.knowledge {
            _ if Some(risen) == self.declared_kbit_s => Knowledge::Declared,
            Knowledge::Tracking(_) if rise.percent < Rise::DOUBLE.percent => Knowledge::Tracking(rise),
            _ => Knowledge::Searching(rise),
        };
        true
    }
}
