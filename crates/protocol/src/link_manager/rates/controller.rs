//! Sets the rate of one direction of the access link, from what each round of pings shows.
//!
//! The rate rises while it is the limit and pongs are prompt. When they are late, whether from a queue or from packets
//! that TCP has to send again, it goes under what the link has been seen to carry, for as long as a queue of its own
//! would take to drain. Delay that outlasts that is someone else's, and is no reason to send less. So delay alone never
//! lowers what is proven. Only a link that fails to deliver it, round after round, does.

use super::comeback::{Comeback, Course};
use crate::Time;
use crate::pacer::{bytes_in, time_to_send};
use crate::tuning::RateTuning;

/// A rise, in percent.
pub(super) const DOUBLE: u32 = 100;
/// A share's frame is seldom longer, and a pong may have to wait for one.
pub(super) const FRAME_BYTES: usize = 16 << 10;
/// A queue that stays while this part of the link is left to it is not just that of a link that has slowed a little.
const DECISIVE_SPARE: f32 = 0.3;
const MOST_SPARE: f32 = 0.5;
/// The rounds in which a link must fall short before it is taken to have slowed.
const SHORTFALLS: usize = 3;

/// What one round shows of one direction.
#[derive(Clone, Copy, Debug)]
pub(super) struct Observation {
    /// It shows the effect of the rate that was set by then.
    pub at: Time,
    /// How much later than on an empty link the median pong came.
    pub delay: Time,
    pub is_lossy: bool,
    pub delivered_kbit_s: u32,
    /// That was counted as it arrived, and no resend had a part in it.
    pub is_counted: bool,
    /// The rate was what held sending back.
    pub is_limit: bool,
    /// The link could have delivered no more.
    pub is_saturated: bool,
    /// Twice the rate is safe.
    pub is_far_below: bool,
    /// The other direction is too quiet to explain a delay.
    pub is_to_blame: bool,
}

/// The rate is held under the link's, until the delay goes or proves to be someone else's.
#[derive(Clone, Copy)]
struct Draining {
    kbit_s_before: Option<u32>,
    proven_before_kbit_s: u32,
    since: Time,
    /// The part of the link that is left for the queue to drain by.
    spare: f32,
    /// A round at the present rate to compare later ones with: its time and its delay.
    reference: Option<(Time, Time)>,
}

pub(super) struct Controller {
    declared_kbit_s: Option<u32>,
    kbit_s: Option<u32>,
    /// The most that the link has delivered since it last slowed.
    proven_kbit_s: u32,
    /// What it delivered in the rounds since then in which it was full and delivered less.
    shortfalls: Vec<u32>,
    /// A rate that was too much. Rises go a third of the way to it, and go past it by steps that grow.
    failed_kbit_s: u32,
    rise_percent: u32,
    /// Delay that sending less did not shorten.
    standing_delay: Time,
    /// Delay that comes and goes with no queue.
    jitter: Time,
    host_jitter: Time,
    draining: Option<Draining>,
    has_measured: bool,
    /// The most that the link has ever been proven to deliver.
    best_kbit_s: u32,
    comeback: Comeback,
}

impl Controller {
    /// A declared rate is the most that is used, and is believed until the link contradicts it.
    pub fn new(declared_kbit_s: Option<u32>) -> Self {
        Self {
            declared_kbit_s,
            kbit_s: declared_kbit_s,
            proven_kbit_s: 0,
            shortfalls: Vec::new(),
            failed_kbit_s: 0,
            rise_percent: DOUBLE,
            standing_delay: Time::ZERO,
            jitter: Time::ZERO,
            host_jitter: Time::ZERO,
            draining: None,
            has_measured: false,
            best_kbit_s: 0,
            comeback: Comeback::default(),
        }
    }

    pub fn kbit_s(&self) -> Option<u32> {
        self.kbit_s
    }

    pub fn proven_kbit_s(&self) -> u32 {
        self.proven_kbit_s
    }

    /// It has fallen short lately, and has been let rise again to see whether it still does.
    pub fn is_on_trial(&self) -> bool {
        !self.shortfalls.is_empty() && self.draining.is_none()
    }

    pub fn is_draining(&self) -> bool {
        self.draining.is_some()
    }

    /// The rate of a link that is declared fast, while that is further under its usual one than one fall can take it.
    pub fn kbit_s_if_far_down(&self, tuning: &RateTuning) -> Option<u32> {
        let far_above = |kbit_s: u32| kbit_s.saturating_mul(tuning.steepest_fall).max(tuning.fast_kbit_s);
        self.kbit_s.filter(|kbit_s| self.declared_kbit_s.is_some() && self.comeback.is_from_over(far_above(*kbit_s)))
    }

    pub fn is_as_declared(&self) -> bool {
        self.declared_kbit_s.is_some() && self.kbit_s == self.declared_kbit_s
    }

    /// A ping follows about as much sending time as the queue that it is to find, and less while the rate is doubling.
    /// That goes by what is proven, since a rate that is far too high would hardly ever be probed.
    pub fn bytes_between_probes(&self, tuning: &RateTuning) -> u64 {
        let interval = match self.kbit_s {
            _ if self.is_as_declared() => tuning.long_queue * 2,
            Some(_) if self.rise_percent == DOUBLE => tuning.short_queue / 8,
            _ => tuning.short_queue,
        };
        bytes_in(interval, self.proven_kbit_s.min(self.kbit_s.unwrap_or(u32::MAX))) as u64
    }

    /// The longest delay that is no sign of congestion. A flow gets the part of a shared link that it has of the
    /// queue, so it allows itself as long a queue as others keep.
    pub fn most_delay(&self, tuning: &RateTuning) -> Time {
        let is_field = self.kbit_s.is_some_and(|kbit_s| kbit_s < tuning.fast_kbit_s) && !self.is_as_declared();
        let own = if is_field { tuning.short_queue } else { tuning.long_queue };
        let frame = self.kbit_s.map_or(Time::ZERO, |kbit_s| time_to_send(FRAME_BYTES, kbit_s));
        self.standing_delay + own.max(frame).max(self.jitter).max(self.host_jitter).max(self.standing_delay)
    }

    pub fn own_part_of(&self, delay: Time) -> Time {
        delay.saturating_sub(self.standing_delay)
    }

    pub fn set_jitter(&mut self, jitter: Time) {
        self.jitter = (self.jitter * 7 + jitter) / 8;
    }

    pub fn set_host_jitter(&mut self, jitter: Time) {
        self.host_jitter = jitter;
    }

    /// A first estimate, which counts until mail has shown more.
    pub fn guess(&mut self, proven_kbit_s: u32, kbit_s: Option<u32>, rise_percent: u32) {
        if !self.has_measured {
            self.proven_kbit_s = self.proven_kbit_s.max(proven_kbit_s);
            (self.kbit_s, self.rise_percent) = (self.declared_kbit_s.or(kbit_s), rise_percent);
        }
    }

    /// For delay that cannot be of this office's making.
    pub fn note_foreign_delay(&mut self, delay: Time, tuning: &RateTuning) {
        if self.draining.is_none() && delay > self.standing_delay {
            self.standing_delay = delay;
            // Whoever keeps a long queue is probing too, and the rate that failed may only have met theirs.
            if delay > tuning.long_queue {
                (self.failed_kbit_s, self.rise_percent) = (0, self.rise_percent.max(DOUBLE / 4));
            }
        }
    }

    pub fn on_round(&mut self, now: Time, seen: Observation, tuning: &RateTuning) {
        let before = self.course();
        self.best_kbit_s = self.best_kbit_s.max(self.proven_kbit_s);
        // Another flow's queue rises and falls, and only its absence empties it.
        if seen.delay < self.standing_delay / 3 {
            self.standing_delay = seen.delay;
        }
        let is_clear = seen.delay <= self.most_delay(tuning);
        if is_clear {
            self.on_clear(seen, tuning);
        } else if seen.is_to_blame {
            self.on_congested(now, self.weigh_loss(seen, tuning), tuning);
        }
        let most = self.declared_kbit_s.unwrap_or(u32::MAX);
        self.kbit_s = self.kbit_s.map(|kbit_s| kbit_s.max(tuning.least_kbit_s).min(most));
        self.has_measured |= self.kbit_s != before.kbit_s;
        if is_clear {
            self.comeback.on_clear(seen.delivered_kbit_s, self.kbit_s);
        } else if self.kbit_s.unwrap_or(u32::MAX) < before.kbit_s.unwrap_or(u32::MAX) {
            self.note_fall(now, before, seen, tuning);
        }
        if !is_clear || seen.is_limit || self.kbit_s != before.kbit_s {
            self.comeback.put_off();
        }
    }

    fn course(&self) -> Course {
        Course { kbit_s: self.kbit_s, failed_kbit_s: self.failed_kbit_s, rise_percent: self.rise_percent }
    }

    fn note_fall(&mut self, now: Time, from: Course, seen: Observation, tuning: &RateTuning) {
        let was_tried = seen.is_limit || seen.is_saturated;
        self.comeback.on_fall(now, from, tuning);
        // The best of an office that has had little to send is no limit of its link.
        let least = from.kbit_s.unwrap_or(tuning.fast_kbit_s) / if was_tried { tuning.steepest_fall } else { 2 };
        let is_at_best = seen.delivered_kbit_s >= percent_of(self.best_kbit_s, tuning.in_use_percent).max(least);
        if is_at_best && self.declared_kbit_s.is_none() {
            let kbit_s = percent_of(self.best_kbit_s.max(self.proven_kbit_s), tuning.in_use_percent);
            self.comeback.on_limit_found(Course { kbit_s: self.kbit_s.max(Some(kbit_s)), ..self.course() });
        }
    }

    /// The link is full, and carries only this. A round would not say so until its queue had drained.
    pub fn on_collapse(&mut self, now: Time, carried_kbit_s: u32, tuning: &RateTuning) {
        let carried_kbit_s = carried_kbit_s.max(tuning.least_kbit_s * 2);
        self.comeback.on_fall(now, self.course(), tuning);
        self.drain(now, carried_kbit_s, MOST_SPARE);
        // Frames that wait for TCP's resends are not counted, so it may carry several times as much.
        (self.proven_kbit_s, self.failed_kbit_s, self.rise_percent) = (carried_kbit_s, 0, DOUBLE / 8);
        self.shortfalls.clear();
        self.has_measured = true;
    }

    /// Returns whether the rate has come back from a fall. `bytes` have crossed the link since the start.
    pub fn come_back(&mut self, now: Time, bytes: u64, overdue: impl FnOnce() -> Time, tuning: &RateTuning) -> bool {
        if self.comeback.is_awaited() && overdue() > self.most_delay(tuning) {
            self.comeback.put_off();
        }
        let is_shared = self.standing_delay > tuning.long_queue;
        let Some(usual) = self.kbit_s.and_then(|kbit_s| self.comeback.take(now, bytes, kbit_s, is_shared, tuning))
        else {
            return false;
        };
        Course { kbit_s: self.kbit_s, failed_kbit_s: self.failed_kbit_s, rise_percent: self.rise_percent } = usual;
        self.draining = None;
        self.shortfalls.clear();
        true
    }

    /// Pongs that waited for a resend say nothing of how much was too much, so the rate falls by steps. Loss that goes
    /// on at a fraction of the rate may be the link's own, and is judged as delay is.
    fn weigh_loss(&self, seen: Observation, tuning: &RateTuning) -> Observation {
        let before = self.draining.and_then(|draining| draining.kbit_s_before).unwrap_or(0);
        match self.kbit_s.filter(|kbit_s| seen.is_lossy && *kbit_s > before / tuning.steepest_fall) {
            Some(kbit_s) => {
                Observation { delivered_kbit_s: percent_of(kbit_s, tuning.loss_percent), is_saturated: true, ..seen }
            }
            None => Observation { is_lossy: false, ..seen },
        }
    }

    pub fn note_delivered(&mut self, kbit_s: u32, tuning: &RateTuning) {
        self.proven_kbit_s = self.proven_kbit_s.max(kbit_s);
        if kbit_s >= percent_of(self.proven_kbit_s, tuning.in_use_percent) {
            self.shortfalls.clear();
        }
    }

    fn on_clear(&mut self, seen: Observation, tuning: &RateTuning) {
        self.note_delivered(seen.delivered_kbit_s, tuning);
        let drained = self.draining.take();
        let Some(kbit_s) = self.kbit_s else { return };
        let is_proven = |kbit_s: &u32| self.proven_kbit_s >= percent_of(*kbit_s, tuning.in_use_percent);
        let risen =
            if let Some(declared) = self.declared_kbit_s.filter(is_proven).filter(|_| self.shortfalls.is_empty()) {
                declared
            } else if drained.is_some() || !seen.is_limit || seen.is_saturated {
                kbit_s
            } else if seen.is_far_below {
                u32::MAX
            } else if percent_of(kbit_s, 102) < self.failed_kbit_s {
                kbit_s + (self.failed_kbit_s - kbit_s) / 3
            } else {
                let step = percent_of(kbit_s, self.rise_percent).max(1);
                self.rise_percent = (self.rise_percent * 3).div_ceil(2).min(DOUBLE);
                kbit_s.saturating_add(step)
            };
        let proven = percent_of(self.proven_kbit_s, tuning.in_use_percent);
        let most = percent_of(kbit_s, if self.shortfalls.len() > 1 { 125 } else { 200 });
        self.kbit_s = Some(risen.max(proven).min(most));
    }

    fn on_congested(&mut self, now: Time, seen: Observation, tuning: &RateTuning) {
        let is_short = |kbit_s| seen.delivered_kbit_s < percent_of(kbit_s, tuning.in_use_percent);
        let falls_short = seen.is_saturated && self.kbit_s.is_none_or(is_short);
        let is_tested = self.kbit_s.is_some() && !self.is_as_declared();
        match self.draining {
            None if is_tested => self.fall(now, seen, falls_short, tuning),
            // One late round may only show that this office or its host stood still for a moment.
            None if falls_short || seen.is_limit => self.draining = Some(self.suspect(now)),
            None => {}
            Some(_) if falls_short => self.fall(now, seen, true, tuning),
            Some(_) if !is_tested && seen.is_limit => self.fall(now, seen, false, tuning),
            Some(_) if !is_tested => self.draining = None,
            // The queue has grown while the rate's fall took effect.
            Some(draining) if self.spare_for(seen, tuning) > draining.spare * 2.0 => {
                self.fall(now, seen, false, tuning)
            }
            Some(draining) if seen.at >= draining.since && seen.is_limit && !seen.is_lossy => {
                self.judge_drain(now, draining, seen, tuning);
            }
            Some(_) => {}
        }
    }

    /// Ends it if the delay has not gone down as a queue of its own would have.
    fn judge_drain(&mut self, now: Time, draining: Draining, seen: Observation, tuning: &RateTuning) {
        let (then, delay) = draining.reference.unwrap_or((seen.at, seen.delay));
        let drained = seen.at.saturating_sub(then).mul_f32(draining.spare);
        if drained < tuning.short_queue * 2 {
            self.draining = Some(Draining { reference: Some((then, delay)), ..draining });
        } else if seen.delay + drained / 3 < delay {
            self.draining = Some(Draining { reference: Some((seen.at, seen.delay)), ..draining });
        } else if draining.spare < DECISIVE_SPARE && seen.delay <= tuning.long_queue {
            let carried = self.kbit_s.unwrap_or(0);
            self.note_shortfall(carried);
            self.drain(now, carried, DECISIVE_SPARE);
        } else {
            self.draining = None;
            self.note_foreign_delay(seen.delay, tuning);
            if seen.delay > tuning.long_queue {
                (self.kbit_s, self.proven_kbit_s) = (draining.kbit_s_before, draining.proven_before_kbit_s);
                self.shortfalls.clear();
            }
        }
    }

    /// Goes under what is proven, or with `falls_short` under what is delivered, by enough to drain the queue soon.
    fn fall(&mut self, now: Time, seen: Observation, falls_short: bool, tuning: &RateTuning) {
        let queue = seen.delay.saturating_sub(self.standing_delay);
        // Only a queue that holds all that is sent into it shows what the link carries.
        let is_exact = queue > tuning.long_queue && !seen.is_lossy;
        let kbit_s = self.kbit_s.unwrap_or(seen.delivered_kbit_s.max(self.proven_kbit_s));
        self.note_delivered(if is_exact || seen.is_counted { seen.delivered_kbit_s } else { 0 }, tuning);
        let mut carried = self.proven_kbit_s.min(kbit_s);
        if falls_short || is_exact && seen.is_saturated {
            carried = seen.delivered_kbit_s.min(carried).max(kbit_s / tuning.steepest_fall);
        }
        // Beside another flow, what got through was only this one's part.
        if falls_short && self.standing_delay <= tuning.long_queue {
            self.note_shortfall(seen.delivered_kbit_s.min(carried).max(tuning.least_kbit_s));
        }
        if is_exact || self.draining.is_none() {
            (self.failed_kbit_s, self.rise_percent) = (if is_exact { self.proven_kbit_s } else { kbit_s }, 1);
        }
        self.drain(now, carried, self.spare_for(seen, tuning));
    }

    /// The part of the link that drains the queue in about a second, or on a thin link in a round.
    fn spare_for(&self, seen: Observation, tuning: &RateTuning) -> f32 {
        let queue = if seen.is_lossy { Time::ZERO } else { seen.delay.saturating_sub(self.standing_delay) };
        let round = time_to_send(FRAME_BYTES * 8, self.kbit_s.unwrap_or(u32::MAX).max(seen.delivered_kbit_s));
        queue.div_duration_f32(tuning.longest_delay.max(round)).clamp(0.1, MOST_SPARE)
    }

    fn suspect(&self, now: Time) -> Draining {
        let (kbit_s_before, proven_before_kbit_s) = (self.kbit_s, self.proven_kbit_s);
        Draining { kbit_s_before, proven_before_kbit_s, since: now, spare: 0.0, reference: None }
    }

    fn drain(&mut self, now: Time, carried_kbit_s: u32, spare: f32) {
        let earlier = self.draining.unwrap_or(self.suspect(now));
        self.draining = Some(Draining { since: now, spare, reference: None, ..earlier });
        self.kbit_s = Some((carried_kbit_s as f32 * (1.0 - spare)) as u32);
    }

    fn note_shortfall(&mut self, carried_kbit_s: u32) {
        self.shortfalls.push(carried_kbit_s);
        if self.shortfalls.len() == SHORTFALLS {
            self.proven_kbit_s = *std::mem::take(&mut self.shortfalls).select_nth_unstable(SHORTFALLS / 2).1;
            self.failed_kbit_s = self.proven_kbit_s;
        }
    }
}

pub(super) fn percent_of(kbit_s: u32, percent: u32) -> u32 {
    u32::try_from(u64::from(kbit_s) * u64::from(percent) / 100).unwrap_or(u32::MAX)
}
